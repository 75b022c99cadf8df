# `backup verify` passed a chain whose older points could not be restored

**Found by** CI: `TestCheckerCatchesGapsInAChain` once found no fault in a run whose server skips an entry in each increment.

**Cause.** The check read checksums and each point's link to the one before. Those are right in a chain that was written with a gap. Only assembling a point compared indexes, and only since each shard's newest base.
The test renews its bases after 10 s. That run's cluster was destroyed just after point 13, and in the chain that followed, which the record still has, point 13 brings new bases for all three shards. The first chain had been pruned since, so that it did the same is inferred.

**A wrong guess.** A change that let `verify` pass over a replaced chain was suspected, and reverted. There had been only one chain at the time of the check.

**Fix.** The check, `--quick` too, reads the heads of each log's runs while it sums them. One pass over the points then follows each shard, and names every increment that lacks entries which a whole point needs. A gap before a base is none, since an outage may outlast the Raft log.
Planning a restore of each point would have shared more code, but is quadratic, and a week has 10,000 points. The fix reads no more bytes than before.

**A bug in the fix.** It first judged also the points that pruning leaves only for their entries, and so reported a gap where their bases had been. `sim chaos --continuous --seed 47020` showed that, and `TestAPrunedBaseIsNoGap` holds it.

**Still not found:** an entry whose index is right and whose content is wrong, unless it spoils a digest in the one point that is assembled.

**Test.** `TestCheckFindsAGapBeforeAnyPoint` and `TestATwinNeitherMakesNorFillsAGap`. The new check also names the gaps in that run's record.

## After `--afresh`

The manual's answer to damage is `backup start --afresh`, after which `verify` went on failing until the old chain was pruned, a week later.

| Option | Verdict |
|---|---|
| Any sound later chain excuses earlier damage (the reverted change) | A restore begins a chain too, and would silence damage that nobody had seen. It also failed for an attachment that only the old chain lists |
| `--afresh` deletes the old chain | Its points before the damage can still be restored |
| A mark in the new chain | Not needed: a second chain of one epoch is such a mark |
| **Damage is named but passes if it lies before an epoch's further chain, and all from there on is sound and has a point** | Chosen. The replaced chains' points are then not counted. Damage that they suffer later passes too, and is named likewise |

**Test.** `TestOnlyAFreshStartWithASoundPointAnswersEarlierDamage` and `TestVerifyPassesOnceADamagedChainIsReplaced`.
