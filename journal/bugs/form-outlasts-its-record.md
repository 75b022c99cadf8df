# A form outlasted its record, its need, its user or its problem

**Found by** independent testers (models) and the random stories, before the release. [Open forms](../open-forms.md) has the design.

**Cause.** A record's past held only the values that downloads had replaced. Whatever else came between a read and its save was taken as seen.

**The rule.** All that can outdate a form is an event in the past, and an edit whose reads may precede one conflicts. Each case had ended with no problem.

| Case | What came between | Now |
|---|---|---|
| `form-reaches-stranger` | Another record moved in under the id, or the form's own `IfNew` failed | The `Apply` becomes problems on the tablet. The server already named such ids, for restores |
| The same, found by its test | The record was deleted, and another moved in that the tablet had not downloaded yet | The edit names the position at which the copy lost its record, so the server refuses it |
| `form-outlasts-need` | The record left with a need, and was deleted or came back at another place | The store keeps its hash, if the app may have read it. A put of it merges as before, but creates nothing |
| `form-replaces-other-users-edit` | Another user of the tablet changed a field | A put that would set it back leaves it, and a `kept_server` problem holds the put's value |
| `dismissed-conflict-unguards-field` | The app dismissed `kept_server`, and saved again | The edit applies, and an `overwrote` problem on the tablet holds the server's value |
| `form-adds-to-removed-field` | A download removed the field | `removed`, as offline |
| Seeds 52005299 and 52004490 | A put failed as `moved`, and was retried from a fresh read | Its draft marks the values that the record may have had. The retry leaves those, and a conflict holds them |
| Seed 52000605 | The tablet's own overwriting put, which keeps the place | The place stays in doubt |

## Options that lost

| Option | Why not |
|---|---|
| Another user's edits count as downloads | Built first. Each change of shift then conflicted, as in `TestALoneTabletsViewOutlastsEveryRestore`, on records that nobody else had touched |
| Dismissing `kept_server` tells nothing | An app of 0.6.0 could never again set a field for which the server wins |
| An add is `removed` if the past is forgotten | Built first. The first hours on each record that had come back with a need then failed |
| A put outside the needs claims unknown values, like one of a deleted record | Built first. Each new field was then a conflict |
| Dropped records go to the filter of removed ones | After a million, one create in 80 would fail. The newest 250,000 are now exact, so the filter fills later, but it still does |
| Every doubted edit names the position of its first read | Reads have no positions, and after a restore all such edits would be parked |

## What is left

- A value that one user of a tablet types replaces another's with no conflict, with or without `From`. So does a delete, and a put behind that user's delete creates the record again. Nothing tells those from a change of shift.
- An add revives a field that was removed while its record was outside the needs. It destroys nothing.
- A record that the office deletes and creates again in place is the same record, as it is offline.
- The server names a reused id for 35 days. A tablet that is offline for longer with an open draft does not hear of it.

**Tests.** `client/forms_holders_test.go`, and the stories `retried-form-*` and `overwrite-leaves-downloaded-place-in-doubt`.
