# After one lost coordinate, a record no longer follows the file's coordinates

**Open,** and not yet attempted. **Found by** a model testing the fixes to imports, whose report follows.

**Kind.** Wrong place in plain use; a regression of 9547f58. Its parent's build and 0.3.0 pass. Rank 2: the record is hidden from tablets that need its real area. Each miss does make a conflict, with no lost field.

**Promise.** docs/import.md: "A place that is a geohash goes with the coordinates that the record is left with... If they apply, the record moves, unless another writer has given it a place that is not their geohash."

**Trigger.** A nightly file with `--lat --lon`. A tablet corrects `lat` and names no place. The next file has a rival `lat`, which loses; the office keeps the current. The file then takes the tablet's value over, and later changes the coordinates twice.

**Got.** Each new `lat` applies, but the record stays at its first place, 200 km away. Each change makes a conflict `lost {} at "..."` and status 1. No writer but the import has ever placed it. A tablet that needs the new area has no record.
**Expected.** It moves, as it does in the control, which has the same tablet edit and no losing night.

**Cause.** internal/data/decide/rowmerge.go `decide` stores the row's place in the imprint as written, before `placing` (rowplace.go) declines to apply it. From then on held != last.value, so the import's own old place passes for another writer's (`cellLoses`). The other way to move, `follows` (rowplace.go:37), needs the place to be the geohash of the held coordinates, which it is not since the tablet's edit. Neither heals, unless a conflict is resolved with `--keep lost`.

**Repeats.** 3 of 3.

**Fix.** Have the imprint's place column hold the place that the import really left (held, or `merged`).

**Elsewhere (read, not run).** When `merged` is applied in place of the row's place, the imprint is wrong too. A second correction without a place then freezes the record in the same way.
