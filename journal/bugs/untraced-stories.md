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

## The older seeds, sorted

At d97795aa, 29 of the open seeds from before the forms still failed. 23 were shrunk. The shrinker ran out of time on the other six, of which four were read whole. Eleven now pass, and each cause has a story.

| Seeds | What happened | Fix |
|---|---|---|
| 9206395 | The retries of a failed put and of an append that a restore had parked showed its item twice | [A failed put names saved adds too](retried-put-hides-add-that-it-has.md#after-a-restore) |
| 9101001 | A put repeated a parked add, which was listed in the region that its record had left | It looks in every region |
| 9201921, 9112235, 8069996, 8146311 | A clone's edit behind a parked move or create reached another record, showed on the old row, or waited | [It is parked](edit-behind-parked-move-reaches-stranger.md#the-second-fix) |
| 9204677 | A create showed merged with the row of a deleted record, which was kept for it outside the needs | No row is kept for a create |
| 8111679 | After a restore, an absent user's call showed its delete without its create | A call that is laid again shows whole |
| 8104580 | A pending move took its record from a later row, and so hid a create that waited on the earlier one | It takes the row that has waiting edits |
| 8033347, 8130733 | A pending record was misshown, and a call waited. Neither was read | They pass with the fixes above |

One of the other 18 was [a wrong answer](#a-new-record-after-a-restore), which is fixed. The rest lose no value and show no wrong one, by a model's reading of their stories.

| Seeds | What happens | Why nothing is lost or wrong |
|---|---|---|
| 1302655, 9112711, 8136444 | A put behind a failed edit meets `overwrote` | It applies, and the conflict holds the other value |
| 8130398, 8138243, 8144637, 8146886, 9202923, 9205294 | A call is `aborted`, `deleted` or `repeated` needlessly, in all but one on a clone | It is a problem with its content |
| 8109332 | A clone's call waits for another user | It stays queued and in view |
| 8013005 | A clone's aborted call is not listed for the office | [It has been parked since](#an-aborted-call-that-the-office-lacks) |
| 9016622 | An append meets no `removed`, since it was sent beside the tablet's own put that was to remove the field | Its author had seen the old list go. The office's removal stands, and the item is saved |
| 7000548 | A delete applies, where the model wants `changed` | Its record was made by the tablet's own create, which its author saw |
| 9009079 | The model wants an add on a namesake | The server has each of the 22 calls where it was made, or it has failed |
| 8032010 | The model wants a patch on a namesake that the tablet has created | The patch's record is between two tables of a sync, and shows in neither |
| 9206893 | A sync ends with a row that is `saved` | Its values are right. The record has left during the sync, and the edit's download has not come |
| 9204111 | The store's invariant, which only tests check, fails on a clone | An add is put in doubt just before a download, and its row is not drawn again. That row is right, and drawing it would hide the add |

The model was not widened for any of these.

**Tried.** Parking every call behind a parked condition too would delete the suspects of `park.go`, but for one use. It parks edits that two tests require a restored store to save, and it ends no wrong answer.
For 9016622, the append was given the claim of its first draft. That changed nothing, since it is not drafted again.

### A new record after a restore

Seed 9100169. A restore loses a record's arrival in a region, and the office then creates one with that id there. A tablet's edit of the first applied to the second.

The server took that for the office repeating a lost write. Nothing tells a repeated create from an id that is used anew: the backup has no trace of the lost record, and the tablet sends no identity for it.

**Fix.** `decide/lostsight.go` parks a call whenever its record has been created in a later epoch than the call saw it in, also within the call's own batch. A create that a tablet offers again is known to be the lost one, and parks nothing.

| Option | Why not, or why |
|---|---|
| Park only if the edit's record had moved in, as in this seed | The office can as well give a lost create's id to another record, such as the next number of a series that the restore has set back |
| Compare the new record with the values that the edit's author saw | Two new orders may be equal in the fields that an edit names, and a repeated import may have newer values |
| Exempt imports, whose ids come from a file | The system that wrote the file may have been set back too |
| **Park** | Chosen. The office applies the call by force, and it counts once |

**Cost.** Each call on a record that the office has made since the backup, and made again, needs a review. With a continuous backup those are the records of 90 s. Two tests had demanded that such calls apply by themselves.
The stories' model still allows either outcome where the record has never moved, so tests in `client` and `decide` hold the rule.

### An aborted call that the office lacks

Seed 8013005, shrunk to 11 steps. One copy of a store aborts a call behind another user's failed move, and keeps it to hand in. Its stand-in then finds that the other copy has used the upload's number, and so may have saved the call.
The store turns the problem into a parked one, with its content, and drops the hand-in, as the manual says of such calls. `TestAbortedCallIsParkedOnceAnotherCopyMayHaveSavedIt` demands that turn.

Nothing is lost. Played with a line that prints each change of a problem, the seed ends with that call listed as `parked`, `sequence_reused`.
It still fails, because the model reads a problem's code only once, and so holds on to `aborted`. The model was not changed.

### Two more reads between moves

An independent tester (a model) found these with stories of one record, many moves and cut syncs. Each has a story.

| What happened | Cause | Fix |
|---|---|---|
| A row that its record had left showed again, beside the new one | The edit that joined the two regions had settled. An earlier saved one then showed on no row, and `reunite` brought the old row back for it | Saved edits that have all left with their record need no row |
| A saved edit was missing between three of the tablet's own moves | It was laid on the row that stood in for a later edit, though a move had emptied that row at its turn | A row stands in only while it has a record |

Of 300 fresh stories of that kind with the tablet's own moves, two then failed, and of 300 with two users and kills, none. Both lack a waiting edit in the middle of a sync, and are now stories of `restless-record-misshown`.
In both the tablet's own move meets another's, and `kindred` gives up on any history with an own move.

Of 300 fresh seeds with every ingredient, 61002020 then failed. `Apply` takes a create with `IfNew` of a record that reads show, where the model wants `precondition_failed` at once.
It needs an add without `From` in the same `Apply`, to a record whose delete and create have failed. Its shrunk story also fails at d97795aa. What becomes of that call was not traced.
