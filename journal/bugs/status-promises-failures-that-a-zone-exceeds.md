# `status` promised failures that one zone exceeds, and `tune` lowered the copies in an outage

**What happened.** With three nodes in each of two zones, `status` said "can take 2 more failures", and losing either zone stopped every sync.
During that outage `tune --copies 1` was accepted without a word. It brought no quorum back, and left one copy of everything when the zone returned.

**Cause.** Spare failures were counted by node only, and `tune` looked at no node's state.

**Fix.** For each shard that has a quorum, `status` and the console name the sites and zones without which it would not.
`tune` refuses fewer copies while a shard has no quorum, asks for `--fewer-copies` while a storage node is down, and says what the new number survives.
With every node up it needs no flag: naming the number is the operator's word, and scripts keep working.

**Not covered.** Only the losses that would stop a shard are named. Attachments are spread over zones but not over sites, so `status` does not yet say that a site *may* fail.

**Tests.** `TestStatusNamesTheSitesAndZonesThatMayNotFail`, `TestFewerCopiesAreRefusedWhileAZoneHasTakenQuorumsWithIt`.
