# After an upgrade, a retry counted beside a review that was made under 0.5.0

**Found by** an independent tester (a model).

**How it showed.** Under 0.5.0 Ana's 8 hours failed and were listed, and the office applied them. After the upgrade she retried her problem, and the order had 16.

**Cause.** A leader of 0.5.0 leaves no [mark on the record](../call-ids-for-life.md#counting-once), and a missing mark was taken for "not applied".

**Fix.** The retry of an add or an append is parked if its problem was stored by 0.5.0 or earlier, and the office has had it too. Such a problem is told by its naming no edit, so this also holds in stores that 0.6.0 has converted.

**Rejected.** Asking whether the call is still listed. It is in another shard, and a dismissal looks like a review.

**Cost.** If the office has not applied it, its user has to retry twice.

**Apps of 0.6.0.** A problem that one stored while nodes of 0.5.0 still led looks like any other (*early-app-doubles-reviewed-add*). So the rule now covers every problem that a store had as it was converted to format 6. An app that stays on 0.6.0 can still count twice.

**Test.** `TestARetryIsParkedIfTheOfficeMayHaveAppliedItUnder050`. The case of this name upgrades nodes of 0.5.0 one at a time, which 0.7.0 refuses. It passes once it stops them all first, and the test does the same with one node.
