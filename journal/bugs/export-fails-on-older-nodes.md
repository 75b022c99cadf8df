# An export from nodes of 0.3.0 failed if any record moved meanwhile

**Found by** a model following a tester's lead.

**How it showed.** With a move every 30 ms, 79 of 80 exports failed with "a record keeps moving between regions".

**Cause.** Such a node does not say where a record has gone, and the export asked the region that it had left 256 times.

**Fix.** The export tries the other names of the record's trail, which the feed has given. If it has left them all, the trails are read again, up to eight times. 80 of 80 exports were then whole, also with moves back to back, and with one node of three upgraded.

**Cost.** Nodes of 0.3.0 do not wait for moves that have begun, so one that stalls between its steps can still be exported twice, as in that release. The export fails if a moved record's JSON has white space that those nodes drop.

**Test.** `TestAMovedRecordIsFoundThoughNodesDoNotSayWhereItWent`. It fails without the fix.
