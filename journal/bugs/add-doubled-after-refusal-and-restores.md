# An add applied twice after a refusal and three restores

**Found by** a model testing the fix of [refused-edit-held-by-next-backup](refused-edit-held-by-next-backup.md). The bug is older than that fix.

**How it showed.** On a shared tablet, Ben's first upload was refused whole after a restore. His next, an add of 5, was saved and backed up. An older backup was restored, which refused the add too, and then the newer one. Ana synced, and then Ben. 10 + 1 + 5 made 21.

**Cause.** The add had lost its predecessor, so it went without `after`, and it was its writer's first upload in the region. The server stored a writer's owner only if its first upload named a predecessor. So Ana's probe found no watermark, and was told that the backup lacked the upload. The add went again under a new number. A writer that began with a guard had no owner either.

**Fix.** A random writer number gets its owner with its first upload by the sync protocol, with or without `after`, unless it has one (`decide/writers.go`). Uploads without `after` still continue only their own subject's history, and the office's writers get no owner.

**Cost.** One lookup for each new writer in a region. A writer that already has a watermark and no owner is not mended, since the watermark does not say whether it is a tablet's.

**Test.** `TestAWriterThatBeginsWithoutAPredecessorGetsAnOwner`. The finder's script passed 8 of 8 runs with the fix. Without it, it failed 16 of 18, over five commits. The two that passed ran on a busy machine, and are not explained.
