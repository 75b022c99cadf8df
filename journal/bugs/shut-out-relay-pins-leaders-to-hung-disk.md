# A relay that could not dial two nodes pinned every shard to the third, even when its disk hung

**Found by** a model testing the core. [An earlier fix](closed-peer-port-stalls-rebuild.md) had caused it.

**How it showed.** A firewall rejected a relay's new connections to two nodes of three, which gave their shards to the third. That one's disk then hung, and no shard took a write for as long as it did.

**Cause.** A node to which a peer cannot connect was as ineligible as one with a hung disk, and shards went only to eligible nodes.

**Fix.** Nodes rank as eligible, unfit or ineligible, and a shard goes to any voter of a better rank. The same comparison orders the turns in an election, and says whether a node that stops has to wait. A leader whose disk is slow now also hands over to a voter whose writes are three times as quick, since that may be ineligible only for having been slow.
Heartbeats say "unfit" by the value that had meant "catching up", which no release has ever acted on.

**Rejected.** Ignoring a relay's complaint: its tablets need it to reach the leaders, and expired certificates would have pinned shards in the same way.

**Cost.** During an upgrade, an older node that is catching up is given no shard by the balancer until it has.

**Tests.** `TestALeaderWhoseDiskHangsHandsOverToUnfitNodes`, `TestANodeThatStopsHandsOverToUnfitNodes`, `TestALeaderWhoseDiskHangsHandsOverToNodesThatWereSlow`.
