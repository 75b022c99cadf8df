# `trim` hung at a node that was cut off

**Found by** a model testing the operator's tools. The command had not ended after a minute.

**Cause.** A leader that is cut off proposed the horizon, and waited without end for its outcome.

**Fix.** An operator's trim first passes a barrier, with the router's deadline, and the wait for the commit ends after 30 s. Both answer `unavailable`, so the command goes on to another node.

**Cost.** One barrier for each shard in an operator's trim.

**Test.** `TestATrimLeavesANodeThatIsCutOff`.
