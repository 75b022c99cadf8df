# After a restore, a shared tablet showed a field's older value

**Found by** a model that played random stories on real stores.

**How it showed.** Ana saved `onsite`, and later `done` with an add. After a restore Ben saw `onsite` with the added hours, and his next patch met a conflict with nobody.

**Cause, fix, cost and tests.** Those of [restored-shared-tablet-shows-old-values](restored-shared-tablet-shows-old-values.md): the base was made of the old copy with the earlier patch laid over it.
