# One damaged object makes every sync of a prefetching tablet fail

**Open.** Found by a model testing this release's fixes. No fix has been tried; this is its report.

**Kind.** A hang or failure, and sound files held up. A regression of b4c1229: on 0.3.0 the sync passed over the file and ended.

**Promise.** T3 and A6. docs/attachments.md: an `unavailable` file "takes turns with the others".

**Trigger.** One bit flips in one of four objects in the bucket. A tablet prefetches the table.

**Got.** Each `device sync` exits 1 after 30 s: "gave up ... unavailable: no copy of the file is within reach". By the code, an app without `Patience` waits until its context ends.
A 0.3.0 tablet (`TABLET=$GROUPLOG_030`) also never gets the sound photos behind it: it has one of three. So does this release's, if enough lost files come first: with 39, their turns use up its patience, and two syncs did not bring the 40th.
**Expected** that the sync ends, with the other photos, and with the failure in that file's status.

**Cause.** The node now answers `unavailable` (files/content.go, `errOutOfReach`), even when its catalog says `Lost`. Before, the tablet got wrong bytes, and `wrong_hash` was `aboutTheFile`. attach/fetch.go:88 queues an unavailable file again without end, and the last in line never gives way.

**Repeats** 2 of 2, and once each with a 0.3.0 tablet and with 39 files. The control passes, and so does 0.3.0 throughout.

**Fix.** Refuse a file that the catalog knows to be lost with a code that tablets of both releases take as being about the file. Or count a prefetch as missed after a few turns, as `Live` does.

**Elsewhere** (not run). A missing object, or a file that a restored backup lacked.
