# `trim 0s` succeeded at a deposed leader and trimmed nothing

**Found by** a model testing the operator's tools. A removed value stayed readable.

**Cause.** The old leader read its own log, found nothing to trim, and so committed nothing that would have told it.

**Fix.** An operator's trim passes a barrier before it reads the log.

**Cost.** One barrier for each shard.

**Test.** The case of this name. `TestATrimLeavesANodeThatIsCutOff` covers the barrier, but not the moment of waking.
