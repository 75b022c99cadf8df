# A clone from before the upgrade made the other nodes cut off the original

**Found by** a model testing the operator's tools.

**How it showed.** After the clone had been refused, each change of the view dropped the real node's links: ten elections in six changes.

**Cause.** The format of a refused handshake was noted under the node's id.

**Fix.** Only that of a handshake which passes is noted.

**Cost.** None.

**Test.** `TestARefusedCloneDoesNotCountAgainstItsOriginal`, which fails without the fix.
