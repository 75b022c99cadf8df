# After a sound restore, `status` says that the attachments have no copy

**Found by** a model testing attachments.

**How it showed.** Every file read back, and `status` went on asking for `files restore`.

**Cause.** A pass of repairs that found only lost files was repeated after an hour. Storing a file did not touch its counts.

**Fix.** Such a pass is repeated after five seconds once a file that the shard's catalog knew has been stored again. Repeating it regardless was rejected: a file that is lost for good would keep its shard being checked without end.

**Cost.** An upload reads one more row on its shard's leader. That was not timed.

**Test.** `TestALostFileThatIsSentAgainIsNoLongerReported`.
