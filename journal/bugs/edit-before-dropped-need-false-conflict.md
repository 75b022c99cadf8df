# Edits that 0.3.0 queued before it dropped their table meet false conflicts

**Open.** **Found by** a model testing this release's fixes.

**How it shows.** A 0.3.0 tablet edits records that it sees, drops their table from its needs, and is upgraded before it syncs. With no rival, a patch gets `overwrote`, and a delete `changed`. A put that follows such a delete merges into the old record, which keeps its other fields. The tablet lists a problem for each.

**Cause.** It is the cost of [another fix](queued-put-outside-dropped-need-overwrites.md). The store does not say whether an edit was made before its table was dropped or after, when its record was hidden. So the conversion takes each for made unseen.

**Why that fix stays.** Without it such a put replaces a hidden record with no trace. A sync before the upgrade avoids both. Failing the put together with its delete would prevent the mixed record, and was not tried.

**Test.** The script in `internal/lab/openbugs`, which is expected to fail.
