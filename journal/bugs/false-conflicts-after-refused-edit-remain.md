# Edits still conflicted with the tablet's own refused edit

**Found by** a model testing the fix of [false-conflict-after-refused-edit](false-conflict-after-refused-edit.md). 0.3.0 has it too.

**How it showed.** One tablet, and no other writer. After an edit that a rule refused, an add met `removed`, a delete `changed`, or a put `kept_server`.

**Cause and fix.** The first fix was tested with examples. A seeded test that allows a lone writer no conflict at all found these:

| The claim that stayed false | Now |
|---|---|
| An add said that its field existed, which only a failed edit of the same upload had made | It waits for that receipt (`device/claims.go`) |
| A failed put had carried the fields of an earlier patch that applied. The store and the server took that patch's claim for the put's | The store passes over carried fields. The server accepts any value that a failed patch had seen (`record.FailedPatches`) |
| A place came from a failed add or append | The server remembers the place of any failed edit |
| A patch or a put followed an add of its own call, whose sum started from a failed edit's value | The call waits |
| The place that a record had before a delete, where either that or an earlier change of place failed | `sqlstore/rework.go` follows the place through deletes and creates |
| An overwriting put or delete claims nothing, so nothing said what lay beneath it | The store keeps the hash of what the app saw, in `edit_values.overwritten` (store format 3) |

**Cost.** A round trip for the calls that now wait. After a failed overwrite the old claims stay if a download has changed the record meanwhile, or 0.3.0 queued it. A leader of 0.3.0 still gives the false conflicts within one upload.

**Test.** `TestALoneWriterMeetsNoConflict` also compares the record with a model. It fails without the fix, and passed once with 400 seeds.
