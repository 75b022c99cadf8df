# A rehearsal passed as real after `recover`

**Found by** an independent tester (a model). The other two ways were found by reading.

**How it showed.** After `recover` of a declared rehearsal, `status` no longer called it one. It could then back up into the real cluster's place, or mark that backup as ended. So could a restore of a rehearsal's own backup, and `dev --restore`.

**Cause.** A new cluster inherits no word on its predecessor's restore, and `dev` gave none.

**Fix.** A rehearsal's survivors and `dev --restore` are rehearsals. A restore of a rehearsal's backup needs `--rehearsal`, or `--accept-outdated-access` should that be all that is left.

**Tests.** `TestARehearsalStaysOneThroughRecoverAndItsOwnBackup` and `TestARestoreOnThisMachineIsARehearsal`. Each fails without its fix.
