# A disk that is filled twice keeps the edits in

**Found by** an independent tester (a model), as a lead: 15 of 18 runs left edits unsent. A second model scripted it. It is open.

**How it shows.** Something else fills the disk, the library gives its spare file up, and that room is taken too. Each sync then fails with `ErrDiskFull`, though the manual says that uploads still work. Nothing is lost.

**Cause.** By reading: a sync must write to the store before it sends, and the spare file serves once. [The fix for browsers](quota-filled-twice-locks-edits-in.md) is in their own storage layer.

**No fix was tried.**

**Test.** The open bug's script, which fails as expected. Its disk is simulated.
