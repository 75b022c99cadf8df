# The attachments' log ate a disk's last room

**Found by** an independent tester (a model). 0.5.0 has it.

**How it showed.** A tablet prefetched 5 MB, and something else then left 4 MB of the disk. One sync later nothing was free, edits were refused, and the store no longer opened.

**Cause.** New files stayed in the write-ahead log until room was short. The checkpoint then grew the database until the disk was full.

**Fix.** A prefetch, a fetch and the adding of a file end with a checkpoint, if the database has grown.

**Cost.** Two more fsyncs for each of those.

**Test.** The script of this name in `internal/lab/openbugs`, which must pass.
