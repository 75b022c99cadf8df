# An erasure deleted the files of a store that then stayed

**Found by** a model testing with recorded histories: a reinstated tablet's records named two photos that nobody had after a restore.

**Cause.** The file cache was deleted before the store was asked whether it had anything unsent.

**Fix.** The cache checks its own files, has the store stop, and only then deletes itself, all under its lock. It stays closed, so no file is added in between.

**Cost.** None.

**Test.** `TestFilesStayForAsLongAsTheStoreDoes`.
