# Edits that 0.3.0 queued before it dropped their table meet false conflicts

**Found by** a model testing this release's fixes.

**How it shows.** A 0.3.0 tablet edits records that it sees, drops their table from its needs, and is upgraded before it syncs. With no rival, a patch gets `overwrote`, and a delete `changed`. A put that followed such a delete merged into the old record, which kept its other fields. The tablet lists a problem for each.

**Cause.** It is the cost of [another fix](queued-put-outside-dropped-need-overwrites.md). The store does not say whether an edit was made before its table was dropped or after, when its record was hidden. So the conversion takes each for made unseen.

**Why that fix stays.** Without it such a put replaces a hidden record with no trace. The two stores are the same, row for row, so no conversion can be right for both. It chooses the side on which nothing is lost.

**Fix of the mixed record.** A put that cannot be drafted again now fails with the delete before it. What is left is a refusal: each such edit is listed with its content. The changelog says to sync before the upgrade.

**Test.** `TestPutOfFormat2FailsWithADeleteInADroppedTable`.

**Confirmed by a second model.** The `needs` table of 0.3.0 has no time and no history, so an edit's time cannot be set against the drop's. It concerns only stores of 0.3.0, and stays an upgrade step.
