# A new row takes an agreed value back to one from before the upgrade

**Found by** a model testing the upgrade, as a lead. A model fixing imports showed it.

**How it showed.** Under 0.3.0 a file said `open`, a technician set `done`, and the file caught up. After the upgrade, a row with `open` and a new height replaced `done`, with status 0. With no upgrade between them, that is a conflict.

**Cause.** Release 0.3.0 kept hashes of whole earlier rows, and not each field's values. A row that differed from all of those passed for one whose values were all new.

**Fix.** In part. Before a value replaces an agreed one, mixes of the row's values and the record's are compared with 0.3.0's rows. If one with that value matches, the file has had it, and it is a conflict. This needs the earlier row's other cells to be in the row or the record, and at most six cells to differ.

The rest is open, since a row's hash does not give its values. Such a row is none of the 32 that 0.3.0 remembered, and follows one that had the technician's value.
Doubting every change of an agreed value would close the gap, and was not built. In each record with two rows under 0.3.0, a file that caught up with `done` could then never go on to `billed`.
A value that 0.3.0 credits to an import is not searched for either, though an overwritten export may have brought it: files that nobody contradicts would make conflicts.

**Cost.** Up to 63 hashes of a row that would replace an agreed value, in a record that 0.3.0 imported.

**Tests.** `TestANewRowTakesNoAgreedValueBackToOneOfAnEarlierRelease`. The script in `internal/lab/openbugs` shows the rest, and is expected to fail.
