# Attachments fill the disk, and the store never opens again

**Found by** a model testing attachments.

**How it showed.** A prefetch that did not fit left 32 kB free after two syncs. Every `Open` then failed, with edits queued.

**Cause.** The attachments' database never asked for free space, and its log needed up to 32 MB again for a checkpoint.

**Fix.** Each chunk checks the free space, less the log's size. Downloads leave the store's reserve, and the device's own files 2 MiB. Files that the cluster has are evicted to make room, and on a short disk they are deleted one chunk at a time.

**Cost.** A `statfs` for each 256 KiB.

**Test.** `TestFilesLeaveRoomOnTheDisk`.

**Not mended.** A disk that 0.3.0 has filled to the last block needs some room from elsewhere before the store opens.
