# A second crew took a shared row from the first

**Found by** a model, as what the refusal in `init` had left: tables of assignments, and configurations that were already at work.

**How it showed.** The red crew had order 17. The office assigned the blue crew too, and the order left the red crew's tablets. `check` named the row.

**Cause.** A record has one place in a region, and the lowest of its parents' places won.

**Fix.** [The record stays where it is](../postgres-schema.md#a-row-that-crews-share). The second crew still lacks it until its section has a `place` of its own, and `status` and `check` say so.

**Test.** `TestASecondCrewDoesNotTakeASharedRowFromTheFirst`.
