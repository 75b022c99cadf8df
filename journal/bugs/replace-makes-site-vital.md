# A drain gave one site a majority while a node was down

**Found by** an independent tester (a model). With three nodes in site a, two in b and one in c, `node replace b1 b3` succeeded although b3 had crashed meanwhile. Every shard then had three of five copies in a, and nobody had given `--depend-on-site`.

**Cause.** The consent counts the nodes that are down. The planner does not, and took any node for a draining holder's replica.

**Fix.** A replica stays on a working node if its move would give a majority to a site that may be lost. A drain that would have to wait from the start is refused.

**Cost.** Such a drain waits until the node is back or removed, even once that counts as dead. A shard that has a dead holder, or whose draining holder is down, does not wait: its copies come first, and `status` names the site.

**Test.** `TestADrainWaitsForANodeThatIsDownRatherThanDependOnASite`.
