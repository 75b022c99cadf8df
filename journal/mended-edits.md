# Edits in a mended record

**Problem.** [`recover` completes a move](bugs/recover-tears-moves.md) whose source has lost the end of its log. The record then holds edits of which that region has no receipts. Tablets offer those again, and they applied a second time.

| Option | Why not, or why |
|---|---|
| A move takes its writers' watermarks along | Nothing says who has written a record. Noting that costs a row for each edit of the fleet. And an upload's other edits really are lost, so it must not pass for held |
| Refuse moves while a replica is behind | One node that is down would stop them |
| Mark the record, and let each old edit that would change it meet a conflict | Safe, but the app and the office are told that work failed which did not, and are invited to repeat it. An edit that really was lost would meet the conflict too |
| **Compare positions** | Chosen. The target has noted at which position the record left, and the tablet has that of its receipt. Nothing is added to an ordinary upload |

## The rule

Mending leaves a `Mending` under the id's hash, in each region in which it has taken a step again: the epoch, and the position of the last such step.
When an epoch ends, a tablet notes for each edit that it has sent the region, and its receipt's position or 0. It sends those as `Edit.sent`, in whichever upload the edit travels, and through further restores.

| The edit | It |
|---|---|
| Was saved at or before that position, or is one of the mended moves | Succeeds and changes nothing. The call's other edits apply |
| Was not sent there in that epoch, or was saved later and finds its record there | Applies as any other, but for the next row |
| Is an add or an append from before its store knew of the recovery, and was not sent there | Is `outcome_unknown`, since [a copy of the store may have sent it](bugs/copied-store-doubles-mended-edit.md) |
| Was sent and never answered | Is `outcome_unknown`: parked on the tablet, and listed for the office |
| Was saved later, and meets a redirect, unless mending has brought the record back | The same. An upload that took several entries has one position for all its calls |
| Comes from 0.5.0, and meets a redirect or was made before the recovery | The same |
| Is kept, while another edit of its call fails | The same, and the office gets only the others |

A move's own receipt lies beyond its departure, so a `Hop` has its call's id.

An absent user's edit is not offered, and would show on top of the record that holds it. So `Whereabouts` brings the mendings, and the store marks such edits as held by this epoch's copy.

The notes on totals, which guarded only adds and appends, are no longer made by mending.

## What it does not give

- [Most unanswered edits are parked needlessly](bugs/recover-parks-unanswered-edit.md).
- A tablet of 0.5.0 gets `outcome_unknown` also for edits that it had never sent, and may show an absent user's add twice.
- If the record has come back to the edit's region, an absent user's add [can show twice](bugs/mended-edit-shows-twice-mid-sync.md) between the request that brings the table and the next one of that sync.
- The office's own writes have no positions. `may-be-missing.txt` names the records that have changed.

**Cost.** 9 bytes in each hop of a tablet's move. After a restore, a row on the tablet for each retained edit, about 15 bytes for each that is offered before compression, and a lookup for each on the leader. Calls of 0.5.0's tablets take that lookup in any restored cluster. Nothing was timed.
