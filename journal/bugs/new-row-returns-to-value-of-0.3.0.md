# A new row takes an agreed value back to one from before the upgrade

**Found by** a model testing the upgrade, as a lead. A model fixing imports showed it.

**How it showed.** Under 0.3.0 a file said `open`, a technician set `done`, and the file caught up. After the upgrade, a row with `open` and a new height replaced `done`, with status 0. With no upgrade between them, that is a conflict.

**Cause.** Release 0.3.0 kept hashes of whole earlier rows, and not each field's values. A row that differed from all of those passed for one whose values were all new.

**Fix.** In a record that 0.3.0 imported, a row replaces no other writer's value, agreed or not: the file's value becomes a conflict. [A baseline](upgrade-freezes-imported-fields.md) starts the record's history anew, and ends that.

Release 0.4.0 tried up to 63 mixes of the row and the record against 0.3.0's hashes of rows. That found the earlier value only if the rest of its row was still at hand, and is deleted.
Exempting records with only one earlier row was considered. It is unsound where a value of that row had left both the file and the record by the upgrade.

**Cost.** Until the baseline, a file that has caught up with `done` makes a conflict when it goes on to `billed`.

**Test.** `TestANewRowTakesNoAgreedValueBackToOneOfAnEarlierRelease`.
