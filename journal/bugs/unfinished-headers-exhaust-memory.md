# Connections without a token exhausted a node's memory

**Found by** a model testing the front of a node. 1,200 connections that sent 44 kB of short header lines took a node of 512 MiB to 1,290 MiB.

**Cause.** A connection was charged only once its token was good. Until then the only bound was the limit on open files, and net/http makes 1 MB of such headers.

**Fix.** `admission.Lobby` counts every connection that has no request with a good credential: in its handshake, sending headers, being refused, or idle. When it is full the oldest are closed, heavy ones first.
Refusing new ones would have let anybody shut the port. The socket lies beneath TLS and cannot count lines, so each byte is charged at the worst case. A request may have 128 header lines, so that a good token cannot keep such a map.

**Cost.** A few uncontended or briefly held locks for each connection; not timed. The case now peaks at 372 MiB.

**Left.** The operators' port still shares the count of open files with the tablets'.

**At ten times the size,** in one run on a busy machine, 12,000 such connections took the node to 390 MiB. The case allows 640.

**Tests.** `TestConnectionsWithoutATokenStayWithinMemory` (874 MiB before) and `TestTheLobbyClosesHeavyConnectionsFirstAndThenTheOldest`.
