# The importer took three times the memory that the manual gives

**Found by** a model testing import and export in release 0.3.0.

**How it showed.** 2.5 million short rows, 40 MB, took 860 MiB, and 1,040 MiB when imported again.

**Cause.** Only the rows' bytes were counted, and not their lists or spare room. Batches that had left were not counted. The sender's queue counted packed bytes, while each upload kept a buffer of its unpacked size, and its rows' origins. The collector doubled all that.

**Fix.** Batches count their real memory, and share half of the budget. An upload keeps only its packed bytes, and counts for at least a third of its unpacked size. The command sets the collector to 30%.

**Cost.** On that file, the importer's CPU time rose from 12.6 s to about 18 s, in single runs on a busy machine. Files that are not sorted by region leave in smaller uploads.

**Tried first.** Counting and the collector's setting alone left 605 MiB, and a budget of 128 MiB 570. A heap profile then showed the uploads' buffers.

**At ten times the size** there is no verdict. On a busy machine, an import of 25 million rows was stopped after eight minutes, having read 406 of the file's 434 MB. It had peaked at 1270 MiB by then. Twice the manual's figures, which is the case's rule, would allow 2,400 for the whole file.

**Test.** `TestBatchesCountTheMemoryOfShortRows`.
