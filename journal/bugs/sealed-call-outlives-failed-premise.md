# A call applied although the condition or create before it had failed

**Found by** the random stories.

| Seed | Cause | Fix |
|---|---|---|
| 8132306 | It was made on a moved record's other row, and sent at once. The condition failed while it was on its way back as out of turn, and only unsent calls are aborted | A call that comes back looks for such a problem |
| 8129009 | After a restore, a failed delete made a patch of the create in its upload. The server knows of no premise in a patch | The calls that now have to wait leave that upload |

**Cost.** A call that is out of turn reads the index of the problems.

**Tests.** The stories `call-out-of-turn-fails-with-its-condition` and `sealed-add-fails-with-create-that-became-a-patch`.
