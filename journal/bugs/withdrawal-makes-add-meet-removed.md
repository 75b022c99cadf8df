# After a withdrawal, a pending append vanished and was refused as `removed`

**Found by** a model testing the tablet library and the office's interface.

**How it showed.** One tablet removed a field, appended to it twice, and withdrew the first append. The second became a conflict with nobody.

**Cause.** It claimed that the field existed, which only the withdrawn edit had made so. Reworking knew patches and deletes, but not that claim.

**Fix.** The claim is dropped if the first removed edit saw no such field, and the replay without it has none. A field that another writer has removed still makes a conflict.

**Cost.** None.

**Test.** `TestAnAppendOutlivesTheWithdrawalOfTheEditThatBroughtItsFieldBack`, which fails without the fix.
