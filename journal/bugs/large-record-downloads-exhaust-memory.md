# Downloads of one large record exhausted a node's memory

**Found by** a model testing the front of a node. 450 first syncs of a record of 3.8 MB, at 50 kB/s, took a node of 512 MiB to 1,374 MiB.

**Cause.** Each reply held a whole chunk while its link drained, and was charged a guess of 64 KiB, after the fact, by a call that never refused.

**Fix.** `admission.Reservation` replaces that call. The planner says what its plans keep, and the tables are refused if that does not fit the bulk share, of which one table may now have three quarters.
A node that plans for a peer reserves in the same way. A reply's own buffers stay reserved until its last flush.

Charging alone would have let in only some thirty such downloads. So a large chunk or log block is verified and then sent in pieces of 64 KiB (`store/pieces.go`), and follows its file if that is rewritten meanwhile.
A client that reads zstd needs the record decoded, so it is charged what the first transcoding measured. A plan no longer pins cached zstd snapshots, which could add up to a whole table.

**Cost.** A large chunk is read twice, the second time from the page cache. A storm that wants only one table's snapshots gets a quarter fewer at once. Neither was timed. The case now peaks at 224 MiB.

**Left.** What decoding a log needs for a moment is bounded by the cores and not by bytes, where a few bytes of code stand for megabytes.

**At ten times the size,** in one run on a busy machine, 4,500 such syncs took the same node to 329 MiB. The case allows 640.

**Tests.** `TestDownloadsOfALargeRecordStayWithinMemory` (2,542 and 1,796 MiB before) and `TestLargeRecordsAreSentInPiecesWhileTheirFilesAreRewritten`.

The true charge at first failed `TestSyncsThatStallKeepNobodyOutAndASlowLinkFinishes`: on a small node one stalled zstd download filled its table's share, and the rule for slow links always spared the first. It now cuts that one too, if it keeps others out.
`TestADeviceThatStopsReadingStarvesNoOther` needs 128 stalled downloads of one device, which no longer fit that device's share. It now asks for the stored bytes, on a node of 1 GiB, and asserts the same.
