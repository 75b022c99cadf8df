# Commands exit 0 with their output lost

**Found by** a model testing the operator's tools.

**How it showed.** `device revoked > FILE` on a full disk left an empty list, with status 0.

**Cause.** `say` dropped its write's error.

**Fix.** Every command's output goes through one writer, and a failed write fails the command at its end.

**Cost.** None.

**Test.** `TestACommandWhoseOutputIsLostFails`. It calls the new function, so it cannot run on 0.3.0; the tester's script shows the difference.
