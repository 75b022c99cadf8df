# A move within a site gives that site half of the votes

**Found by** the model that added [sites](../sites.md).

**How it showed.** With five copies on 2+2+1 sites, a node is drained to another of its site. For a moment `status` says that the site cannot be lost. If it were, the shard would wait for it. No write is at risk.

**Cause.** Members change one at a time. The new replica votes before the old one goes, so the site has three votes of six.

| Considered | Why not |
|---|---|
| Remove the old voter first | The other large site then has two votes of four |
| Add a voter in the third site meanwhile | It needs a second node there, and a whole copy |
| Replace the voter in one entry | A majority of the old voters need not meet one of the new |
| Joint consensus that ends by itself | The old replica would go before the placement names the new one, and a move could not be called off |

**Fix.** Joint consensus for one pair (`replica/swap.go`). The new replica shares one vote with the old, until the placement has changed and the old one is removed. If the move is called off, or the new one loses its disk, that goes instead. Barriers, witnesses, elections and `status` all ask `members.hasQuorum` or its like, where each had counted for itself.

The library leaves a joint configuration only forwards. To undo a swap, each replica leads it forwards and back within one entry.

**Cost.** Cluster format 6 has Raft's second kind of change, and the pair in a list of members. Until every node is upgraded, moves go as before. During a swap a barrier asks one more peer.

**Tests.** `TestAnySiteMayBeLostWhileReplicasMoveWithinOne`, which fails without the fix, those in `replica/swap_test.go`, and `TestExploreSwaps`. The model holds with `SWAPS=1`, and fails if either of the pair may cast the vote.
