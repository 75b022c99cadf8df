# `audit` shows a change of access twice if it was made during the upgrade

**Found by** a model testing the operator's tools.

**How it showed.** An upgraded node served a revocation while another ran 0.3.0, and `audit` printed it twice.

**Cause.** The older node keeps the entry without its position, so the copies differed. A restore took them for two revocations too, and no reinstatement was known to follow the second, so the device was barred again.

**Fix.** Both give each copy the position that any has. `audit` also no longer needs the copies to be neighbours, which two entries of one instant prevented.

**Cost.** None.

**Tests.** `TestMergedLogsHaveEachActionOnce`, and `TestAnEarlierReleasesCopyOfAnEntryIsNoSecondAction`, which fails without the fix.
