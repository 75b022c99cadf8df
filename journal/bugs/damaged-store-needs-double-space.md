# A damaged store cannot open without room for a second

**Found by** a model testing the tablet library.

**How it showed.** With less free space than the store's size, every `Open` failed.

**Cause.** The rebuild copied the downloaded records too.

**Fix.** If the copy does not fit, it is made again without what the server can send. A first encryption still needs room for all, and changes nothing without it.

**Cost.** On such a disk the records are missing until the next sync.

**Test.** `TestRepairWithoutRoomForTheCopyKeepsTheQueue`. It fails on 0.3.0.
