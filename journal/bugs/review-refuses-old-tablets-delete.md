# The office cannot apply an old tablet's delete behind its edit

**Found by** playing an independent tester's (a model's) random stories again, after the fixes of their other finds.

**How it shows.** A tablet of 0.5.0 patches an order and deletes it. After a restore and `tablets review` both calls are listed. The patch applies, and the delete is `precondition_failed` and stays listed. The office has to delete the order itself.

**Cause, by reading.** When the patch fails, that release makes the delete expect the record without it. Today's tablets also send what the delete first expected, as its alternative, and the same story passes.

**Open.** No fix was built. The server has only a hash, and to ignore it would delete others' changes unseen.
