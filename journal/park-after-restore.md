# Parking after a restore

## The problem

Release 0.6.0 made every call again after a restore, wherever its record had gone. A record has no identity but its id, and a restore loses the moves and deletes that tell two records with one id apart.
So an edit could reach a stranger, an overwriting put made a second record, and a lone delete passed for saved while its record lived on elsewhere. Of the 45 seeds with restores that [were listed as open](bugs/untraced-stories.md), 43 still failed. Each fix had added state, and `sqlstore` had grown from 10,600 to 14,700 lines.

## The rule

A call applies where it was saved, or is parked as `outcome_unknown` and listed for the office, with the later calls that may depend on it. [The manual](../docs/backup.md#after-a-restore) has the cases. It adds no column, flag or protocol field.

- **The server** parks a call that saw a record in an ended epoch, if the record is missing, has moved in since, or has replaced another. A restored cluster already noted the epoch in which it created a record under an id. It now notes an arrival there too. This also guards tablets of 0.6.0.
- **The tablet** parks a call that was saved and now fails, and never lets it follow a record. Its own creates and moves need no exception, since their receipts already tell the later edits where the record is in the new epoch.

## Options

| Option | Result |
|---|---|
| The reviewer's prototype: refuse any record that has ever moved | Not taken. A record that moved a year before the backup would park all of its edits |
| Park every call that fails after a restore, saved or not | Not taken. A tablet learns of a restore from a request that carries its newest calls, so those would all lose their true reasons, and could not follow a move that the backup has |
| Park every later call that shares an id with a parked one, and so on | Taken at first. The checker's plain jobs were then parked behind an unrelated claim that had failed, and the load below parked 58% to 60% of its calls. Now only a put follows on an id that the parked call has neither missed nor decided on |
| Abort every frozen put behind a failed edit, and adjust no claim | 10 of 1,200 stories and 15 kept scripts failed, most of them with no restore. `frozen.go` had about 130 lines |
| **Keep the plain part of that adjustment, and drop the arithmetic on sums and lists** | 1 of 1,200 stories and 3 scripts met a needless conflict. So did an upgrade test, until a failed add's sum was taken from the copy where that still has what the add found. `frozen.go` and `outline.go` went from 534 lines to 281 |
| Also park a call that a second restore shows to have applied in an upload which it had left | It saves about 60 lines. But 4 of 1,200 stories then parked saved calls on records that had never moved, so it was taken back |
| Also park such a call's retry, and never skip it | About 45 lines. A retry then showed twice on the old copy, so it was taken back |
| Drop the overlay's three rules for a call that had followed its record before the restore | Each has a script that then shows a wrong record while the call's author is absent. Taken back |
| Have an ordinary upload name the hand-ins that it overtakes | Nodes of 0.6.0 refuse that for an upload of several calls. The later calls wait instead |

**The wrong guess was that the rule would make 1,373 lines dead.** `sqlstore` lost 426 lines, and gained 320 for the rule and for five other bugs of restores. The rest serves promises that stay:

- On a shared tablet a call has to leave its upload to wait for an absent user, and must still apply once through a second restore. That is `vacated.go` and `device/turns.go`.
- Copies of a store use the same table for their stand-ins, and `retried.go` and `lostparts.go` make a retried add count once.
- Only `successors.go` knows that a restore has brought back an id's earlier holder, which has not moved in the restored history.
- `sendings.go` is how `recover` doubles no edit, and how the operator's review knows what was saved.

## What it costs

The stories were counted while every later call with a shared id was parked. The load was run again on the final rule.

| Measure | Result |
|---|---|
| 1,200 fresh stories with restores, 8,877 calls | 874 edits are parked as `outcome_unknown` |
| The 45 open seeds with restores | 43 failed before, and 16 after, under the model that demands the rule as it then stood. Of seven that were shrunk, three were the model's, and one a retry of a parked add, which the manual leaves unchecked. The others are misshown records and a misjudged retry on a clone |
| An independent tester's load, three runs with `recover` and 138 to 231 moves each | 9% to 10% of the calls with appends are parked |
| The same, two runs with two restores and about 175 moves each | 54% and 56% |

That load moves a few dozen records many times a minute, and most of its parked calls only follow another. A fleet with a continuous backup loses 90 s of moves. But a move between the restore and a tablet's return parks its edits too, so the office has to review after every restore.

Four older cases demanded that a call follow its record. These tests replace them, and demand that it is parked, listed once, and counts once when the office applies it.

| Case | Test |
|---|---|
| `recover-fails-move-that-it-kept` | `TestAnAddBehindAMoveThatRecoverHasKeptIsParkedIfItsRecordMovesOn` |
| `restore-reorders-edits-of-moved-record` | `TestEditsOfARecordThatOthersMoveKeepTheirOrderAfterRestores` |
| `second-restore-doubles-edit` | `TestAnEditThatOneRestoreHasParkedIsNotDoubledByTheNext` |
| `large-edit-stops-tablet-after-restore` | `TestALargeCallThatHasLeftARegionAndComeBackIsOfferedAgain`, in which the record returns before the backup, so that the call applies |

## The recorded recoveries

[Most of them had disagreed](recorded-recoveries.md) with their checker, which is older than mending. A copy of it was taught that a mended record may hold part of a call, and that a restore may park a call if the office has it or the cluster holds it.
Six runs on the wider rule then held every other promise: no call applied in part, no own edit was missing from a read, none showed twice, and no refusal was untrue.
Five parked calls were in neither the list nor a record. Of the four that were traced, the survivors had each, by its time, on a record that is often deleted.
Of six more on the final rule, one did not finish, since a port was taken. The others lost and doubled nothing, but only one held every promise. They showed three wrong reads, which are still open as *untraced-recoveries*:

- After `recover`, a saved call showed its append without its add for a second, on a row from before the recovery, in a region that the record had left again. `mayHaveMovedWith` leaves out a saved add that was ever sent elsewhere, since the old row may hold it. Nothing records whether that sending went to the old cluster.
- In two runs a record with an absent user's waiting edits stayed stale after a sync. It may be a kept row of a dropped need. That was not traced.
- In three runs, before any restore, a record that had just moved lacked a waiting edit. Those were not traced.

Three more ran after that day's fixes of [waiting moves](bugs/waiting-moves-misshown.md), and a fourth found its port taken. Two held every promise. They parked 2% and 4% after `recover`, and 55% after two restores.
The other had the last kind of read, once in 1,393 and for 0.2 s. The record had left its region and come back. The copy had it in both, and showed the edit on the older row.

Fourteen runs do not show that the untrue refusal and the doubled append, each seen once in 90 runs, are gone. The second fits [a fixed bug](bugs/mended-edit-shows-twice-mid-sync.md).

## What is left

- A record that the office created again in place used to stand in for the lost one. [Its edits are now parked](bugs/untraced-stories.md#a-new-record-after-a-restore), so a repeated import costs a review for each call on its new records.
- A tablet is told of a table's last 1,024 ids that have passed to another record by a move, and keeps 2,048. If it missed one, and a restore brought the earlier holder back, its edit reached that one (*restore-forgets-reused-ids*).
  Now a list that is over three quarters full, or the tablet's own bound, leaves an entry that stands for any id. A restore then parks every edit of that table from that epoch which the backup lacks, even if the backup is newer than the gap: a restored shard does not know the position of its backup.
- After two restores the server cannot tell which history the second backup is from, unless it has an upload of the tablet from between them. So it parks the edits from that time of any record that others have moved in.
