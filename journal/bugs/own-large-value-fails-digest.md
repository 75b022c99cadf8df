# A tablet's own large value cost a repair when its record changed groups

**Found by** a model testing the tablet library, and twice in recorded load runs.

**How it showed.** A tablet saved a value of over 64 KiB and lost the reply. The record then got a place in another group. The next sync counted a repair and fetched that group as a snapshot. The data ended right.

**Cause.** The request named the value, so the logs of both groups left it out. The first group's commit settled the edit, and the second log could not be filled in.

**Fix.** Two changes for other bugs ended it. Each was undone to see what it does here.

- Since [one-drop-hides-record](one-drop-hides-record.md), an edit whose record has left its group is not settled until the table is whole. So the value is still there. Without this the tablet downloads it once, 70 kB.
- Since [own-value-forces-repair](own-value-forces-repair.md), a value that is gone all the same is asked for again, which is no repair. Without both, the repair is back.

The same mistake could show when the app resolves a problem whose value a staged log leaves out. The second change covers that.

**Cost.** Nothing new.

**Tests.** `TestOwnLargeValueCostsNoRepairWhenItsRecordChangesGroups` fails without the first change, and `TestOwnLargeValueCostsNoRepairWhenItsProblemIsResolved` without the second.
