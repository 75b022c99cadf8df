# One write to a live crowd made a node refuse everyone else

**Found by** a model testing the front of a node. With 1,000 live tablets and three records of 3.8 MB, a tablet of another region gave up after 30 s.

**Cause.** Live rounds passed the bulk check while they held nothing. Each was then charged over 1 MiB of the requests' memory, for bytes that they all shared, and that shed every new request.

**Fix.** Live rounds have [a share of their own](one-write-to-live-crowd-exhausts-memory.md), which sheds nobody. A log in memory counts once, at the size of its allocation, however many send it.
An ordinary download is charged 224 KiB from the moment that it is let into the bulk share, so a crowd cannot pass at no charge during a build either.

**Cost.** Fewer downloads may wait for one snapshot's build: about 300 on a node of 512 MiB, by the budget's arithmetic. The rest are told when to retry.

**Tests.** `TestOneWriteToALiveCrowdStaysWithinMemoryAndKeepsNobodyOut` (1 of 10 reconnects was served before) and `TestSharedBytesCountOnceUntilTheirLastUserEnds`.
