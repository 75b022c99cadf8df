# A peer port that took no new connections stalled rebuilds, while all looked healthy

**Found by** a model testing release 0.3.0.

**How it showed.** An emptied node never got the shards that such a node led, and a relay refused their tables.

**Cause.** Either end may dial a link, but only its reader dials a stream. A failed stream counted against nothing.

**Fix.** After a failed stream the reader keeps dialing in the background. While that fails, its streams to the node fail at once, so that relays ask another holder, and `status` has a notice. If it can dial another node, it tells this one, which hands over its shards. Without that check a node that cannot dial out would have drawn every leader to itself.

**Cost.** The first streams still wait 3 s, and their tablets try again: 6 of 30 first requests in the case. Nothing is noticed until a stream is needed.

**Test.** `TestANodeWhosePortIsClosedIsToldAndNotWaitedFor`. It calls new code, so it never ran on the old; the case did.
