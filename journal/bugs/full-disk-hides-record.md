# On a nearly full disk a sync removed a live record

**Found by** a model testing the tablet library. A record moved to a group that had grown by more than there was room for. The sync returned `ErrDiskFull`, and the record stayed away while the disk was full.

**Cause.** When a joint commit did not fit, its groups committed one by one. The removal needed no room, and the arrival failed. Any other error between two commits did the same.

**Fix.** That of [kill-in-commit-hides-record](kill-in-commit-hides-record.md): the record stays in view until its table is whole. Departed rows take the pages that their commit frees, and are deleted in small transactions.

**Cost.** A table needs room for its new records before its deleted ones give theirs back. A sync that only just fitted may now end with `ErrDiskFull`. Not measured.

**Test.** `TestARecordShowsBetweenTheCommitsOfLargeGroups` reads after every commit, which is all that an error can come between. It does not fill a disk.
