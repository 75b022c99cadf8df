# Some random stories disagree with the model

**Found by** the random stories.

**Fixed.** Each has a story in `internal/lab/stories/testdata`.

| Seed | What happened | Fix |
|---|---|---|
| 1100031 | A create that was offered again beside a failed patch overwrote a value with no conflict | It waits for the patch's receipt |
| 1312289 | A put behind a failed overwriting create lost its value to `kept_server` | Likewise |
| 1208368 | A row stayed pending after its edit was sent back | That region is worked out again |
| 8013146 | A put left fields that it was to remove | A taken-over sum counts as unseen only if the copy had changed beneath it |
| 8015313 | A put took over a list with a parked append in it | It leaves that field alone |

**The model.** It lacked two sentences of the manual, for 1211358 and 1216659.

**A later hunt** began at about one failure in 400 fresh seeds. A third of those were retries of an add that a put had carried, where both the library and the model guessed.
The library's faults have their own entries: [carried adds](second-put-doubles-carried-add.md), [puts behind failed edits](put-misses-fields-of-failed-edit.md), [a namesake's delete](put-takes-over-namesakes-delete.md),
strangers behind [a parked move](edit-behind-parked-move-reaches-stranger.md) and [a followed create](followed-create-leads-edit-to-stranger.md), [premises](sealed-call-outlives-failed-premise.md) and [reads](waiting-moves-misshown.md).
About ten seeds still failed after their shrunk story passed.

**Open.** About one fresh seed in 700 still fails, so 50,000 do not pass. The verdicts come from reading the shrunk stories.

| At fault | Seeds |
|---|---|
| Reads show a moved record's old row without an edit, or with a doomed one | 8032010 8064554 8065412 8069996 8107141 8111679 8136559 |
| A frozen put does not set the sum of a failed add, which stays in its problem | 8130398 8135071 8138243 |
| A needless conflict, failure or wait | 713968 1302655 8102909 8107703 8109332 8130733 8136444 8141958 8144024 8144637 8146311 8146886 |
| A call applies behind a failed overwriting create | 8143613 |
| The office lacks a clone's aborted call | 8013005 |
| The model seems too narrow | 1211001 7000548 8049749 8060945 8062182 8065804 8104580 8105613 8113149 |
| Not traced | 8018978 8030000 8030087 8033347 8115562 |

**The last hunt.** Before its fixes, 10 of 19,400 fresh seeds failed without restores and clones, and 21 of 18,000 with them. After most of them, 14 of 7,300 did, of which 12 also fail before. Two batches of 100 took the model over eight minutes, and are not counted.
It found [a doubled add](retried-put-hides-add-that-it-has.md) and [two wrong reads](waiting-moves-misshown.md), which are fixed. Of the seeds that were not traced, 8030087 is [a double too](overwrite-behind-undone-move-doubles-retry.md).

| What happens | Seeds |
|---|---|
| After a restore, an edit reaches a record that has taken its id in its own region. The model allows that only without a restore | 9100169 9100189 9102272 9107365 9107913 9108888 |
| A needless conflict or failure, mostly behind a failed create or a retry that has counted | 9008797 9009548 9013289 9101001 9102566 9103287 9107992 9112711 9114243 |
| An append behind failed edits applies to a field that others have removed, with no conflict | 9016622 9105952 |
| A call applies behind a create that has failed after a restore, or been parked | 9104668 9112235 |
| The model seems wrong: it counts a namesake's sum, or lays a call on another record | 9009079 9012265 |
| A sync ends with an old row that shows an edit as `saved`, since its record has left for a table that is not needed. Before, the row lacked the edit | 9206893 |
| Not traced | 9101917 9201812 9201855 9201921 9202923 9203912 9204111 9204677 9205294 9206395 9206605 9206916 9206985 |

## With forms, and parking after a restore

8143613 is [fixed](false-conflict-after-refused-delete-and-overwrite.md). The stories now [keep forms open](../stories-with-forms.md), so the seeds above need `-without forms,unnamed`. Those below have every ingredient.

| Commit | Fresh seeds from | Played | Failed |
|---|--:|--:|--:|
| 5f927e71 | 50,000,000 | 7,400 | 16 |
| 6286af21 | 52,000,000 | 7,600 | 20 |

Five of the first 16 pass at 6286af21: one through a fix, and four since the model now allows their needless refusals. **So 20,000 stories do not pass.**

All but one of the others were then shrunk and read. Each fix has a story.

| Seed | What happened | Fix |
|---|---|---|
| 52005299, 52004490, 52000605 | A form's retry or move replaced newer values | [With the other forms](form-outlasts-its-record.md) |
| 52001300 | A retried put replaced the office's value. It had inherited the field from a failed create that it never saw | A put inherits only a value that the failed edit was to set |
| 50000895 | A clone's add reached the record that its parked create had failed on | Calls behind a parked `IfNew` are parked too |
| 52004952 | A parked put's retry and its append's counted both | A put also carries the sums of edits that have followed the record ahead of it |
| 52000918 | An absent user's add showed twice on a record that had come back | The sync also asks from the region that the add was sent to |
| 50003152 | An absent user's edit was missing beneath their later one | The sync asks after a record that has a waiting move |
| 50007030 | A pending move's record lacked a field that was in doubt | It has the value that was last shown |
| 52005485 | A row that its record had left showed again, with no edit on it | It stays hidden |
| 52007521, 50000969 | The tablet's own changes of place, there and back, passed for a new record | A group that a record only passes through notes nothing |
| 50003683 | A clone parked a call "for the office", and then dropped its hand-in, since the other copy had used the upload's number. That copy had seen the call fail, and listed nothing | A call that is parked as `outcome_unknown` is handed in all the same |
| 52006341 | An add was missing beneath a put, while it went back to learn of its record's delete. The put found its row only after the add had looked for one | Edits without a row look again once the others are reunited |
| 52007349 | A saved put lacked the sum of an absent user's lost add, once that was withdrawn. So it did a patch's field. A put keeps no such values, since they may be other people's | `Withdraw` refuses the earlier call until the put has been withdrawn |
| 50006393, 52001913, 50004505, 52003719 | The model took a patch for its call's put, or wanted a lost value offered again | The model |

| Still open | Seeds |
|---|---|
| A needless conflict, parking or problem | 46000929 46001405 50003031 50006015 50006961 52003405 52003496 52004068 |
| A clone's call fails as `moved`, where the model has `deleted` | 50001900 |
| The model seems wrong: it counts a namesake's sum, or takes the tablet's own create for a download | 52006842 52001568 52006921 |
| Too many worlds for the model | 52006845 |

After those fixes, 1,000 fresh seeds with every ingredient all passed: 250 each from 540,020,000, 540,022,000, 540,024,000 and 540,026,000. That is too few to show a better rate: at one in 400, such a batch passes once in twelve.

## The older seeds, played again

At e91e710d, 29 of the open seeds from before the forms still failed. **They are not all needless conflicts,** so the issue keeps its rank. Ten were shrunk and read, and none of those was fixed.

| Seed | What happens |
|---|---|
| 9206395 | A put fails, with a saved append in its list. A restore then parks the append, and the office deletes the record. The retries of both show the item twice. The put never learned that it carries the append |
| 9204677 | A retried create shows merged with the old row of its deleted record, which lies outside the needs |
| 9100169, 9201921 | After a restore, or behind a clone's parked move, an edit reaches another record that has taken its id. Both met `removed`, and so changed nothing |
| 9112235 | A clone's put counts as saved on the record that has moved in, though the create beneath it is parked |
| 9016622 | An append behind failed edits applies to a field that others have removed, with no conflict |
| 9204111 | On a clone, the invariant finds a row that is not drawn as its waiting add leaves it |
| 9206893 | A sync ends with an old row that shows an edit as `saved` |
| 8069996, 8032010 | A doomed edit shows on its record's old row, or a waiting one is missing from a namesake. The model may be too narrow |

Not shrunk: 7000548 8013005 8033347 8104580 8111679 9009079. The other 13 are needless conflicts, failures or waits.
