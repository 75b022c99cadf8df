# A node with a wrong clock issued tokens that were dead, or outlived their lifetime

**Found by** a model testing the operator's tools.

**How it showed.** On a node that was 13 hours slow, `grouplog office` failed with `token_expired`. On a fast one, a token of 2 s lasted a day.

**Cause.** Tokens were judged by the cluster's time, and dated by the node's.

**Fix.** They are dated by the cluster's. A sweep did the same for revocations, the audit, `access.json`, consumers' commits and the first reads that attachments go by.

**Cost.** None.

**Test.** `TestOneWrongClockMisdatesNoTokenAndNoBackup`. It waits for the new notice, so it never ran on the old code; the tester's script did.
