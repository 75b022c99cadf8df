# A user who may write nothing cannot send her photo again after a restore

**Found by** an independent tester (a model).

**How it shows.** Ana's photo is saved, her token loses its write scopes, and a restore loses the photo. The office applies her listed call, and downloads get `not_uploaded`. Her syncs report `forbidden` for the file. With any write scope, her next sync sends it.

**Cause.** The server takes no file from a token that may write nothing, though it lists that token's calls.

**Fix.** Such a token can upload a file that a record names, if it may read that record. A listed call does not count: a reader can have any call listed, and could so fill the disks. So the photo follows at her first sync after the office has applied her call.

**Test.** `TestPhotoOfAUserWhoMayNoLongerWriteReturnsOnceItsRecordNamesIt`. It was the case `restore-strands-readers-photo`.
