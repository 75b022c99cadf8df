# What earlier releases left

**Found by** the models that tested earlier upgrades. What lay in today's code is fixed, unless its row says otherwise. The rest lies in an old program, or is the parking of what it has left in doubt, and has an upgrade step.

| Bug | What to do |
|---|---|
| [`old-tablet-hands-in-nothing`](old-tablet-hands-in-nothing.md) | Upgrade the app |
| [`old-tablet-cut-syncs-never-finish`](old-tablet-cut-syncs-never-finish.md) | Upgrade the app |
| [`old-tablet-misses-fork`](old-tablet-misses-fork.md) | Upgrade the app |
| [`old-tablet-resends-failed-call-after-reinstate`](old-tablet-resends-failed-call-after-reinstate.md) | Let it erase itself before it is reinstated |
| [`old-call-listed-again-at-erase`](old-call-listed-again-at-erase.md) | Fixed for converted stores. Check what an app of 0.4.0 hands in |
| [`edit-lands-on-stranger-after-delete-under-0.3.0`](edit-lands-on-stranger-after-delete-under-0.3.0.md) | Fixed while the log has the delete. Sync tablets before leaving 0.3.0 |
| [`old-sealed-upload-overwrites-unseen`](old-sealed-upload-overwrites-unseen.md) | Fixed. Resolve the conflicts that the tablet lists |
| [`half-done-move-of-0.1.0-doubles-record`](half-done-move-of-0.1.0-doubles-record.md) | Delete one of the two records |
| [`upgrade-hides-add-or-record`](upgrade-hides-add-or-record.md) | Sync |
| [`edit-before-dropped-need-false-conflict`](edit-before-dropped-need-false-conflict.md) | Sync before the upgrade |
| [`second-restore-parks-old-call`](second-restore-parks-old-call.md) | Look at the record, and resolve the problem |
| [`earlier-damage-stays`](earlier-damage-stays.md) | Look for it |

For imports, see [`trimmed-delete-of-0.2.0-revived`](trimmed-delete-of-0.2.0-revived.md) and [`upgrade-freezes-imported-fields`](upgrade-freezes-imported-fields.md).
