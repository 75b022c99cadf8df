# One fast clock made a verified backup unrestorable until that date

**Found by** a model testing the operator's tools.

**How it showed.** `restore` said that the operator's clock was behind the backup's, and no flag got past that.

**Cause.** The backup was dated by the clock of the node that answered.

**Fix.** It is dated by the cluster's time. For one that is misdated already, the refusal names an `--epoch` that gets past it.

**Cost.** None.

**Test.** `TestOneWrongClockMisdatesNoTokenAndNoBackup`.
