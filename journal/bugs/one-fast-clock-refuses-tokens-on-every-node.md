# While a node was being added, one fast clock made every node refuse valid tokens

**Found by** a model testing the operator's tools.

**How it showed.** With three nodes, one of them two hours fast, and a fourth named but not started, all answered `token_expired` to tokens of an hour.

**Cause.** The fourth counted as a clock, so a majority was three, and with three readings the later bound was the fastest. Relays counted too, and could have outvoted the storage nodes. This came with the fix of `clock-jump-refuses-token`.

**Fix.** Only storage nodes that have joined vote. A bound needs one clock more than may be wrong, which for four nodes is two. `status` has a notice for a clock that is outvoted or in dispute.

**Cost.** None. With a node unheard since this one's start and a wrong clock among the rest, three nodes still went by the later one: see [restarted-node-refuses-valid-tokens](restarted-node-refuses-valid-tokens.md).

**Test.** `TestAMinorityOfClocksMovesNeitherBoundTheUnsafeWay`, whose row for four nodes fails without the fix, and `TestOnlyStorageNodesThatHaveJoinedVoteOnTheTime`.
