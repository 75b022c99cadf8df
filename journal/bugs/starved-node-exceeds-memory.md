# A starved node could pass its memory budget

**Found by** `TestOfficeReadsOfALargeRecordStayWithinMemory`, [before small nodes got more room outside the heap](larger-program-outgrows-small-budget.md). Its feed case later failed a whole CI run, at 264 MiB of 256. `TestBodiesOfMillionsOfFieldsStayWithinMemory` had failed once too.

**Failed attempts.** Two tries to reproduce it, with up to 32 threads on one to four busy cores, peaked at 243 MiB in 78 runs and changed nothing. What helped was to ask why an ordinary run already took 200.

**Causes,** from the collector's trace and heap profiles:

- The program's own pages are 68 MiB, all resident. The heap's limit left the larger of that and a burst, not their sum, so a node of 256 MiB idled at 196 with 60 to spare.
- A collection counts as live whatever is allocated while it runs. In a burst that read 118 MB, and the limit, which stays a third above the live heap, could follow one such figure for half a second. That makes 245 MiB before any overshoot, and is the likely way to 264.
- A reply of 4 MB allocated 33 MB. Half came from encoding through a `bytes.Buffer`, which also left each waiting reply twice the size that it was charged. Eight such requests encoded at once.
- A body was read with `io.ReadAll`, which allocates it twice, and joined before its request had room to decode it. Only one of those copies was charged.
- Huge pages added about 10 MiB.

**Fix.** The limit leaves the text and a burst, and rises only on two high figures in a row. JSON is encoded by one request at a time for each 256 MiB, and without that buffer. A body's pieces are allocated once, its copy is charged as soon as all have arrived, and near the limit a large one waits for a collection. Nodes under 512 MiB ask for no huge pages.

**Measured** with `GOMAXPROCS=32`, on 32 cores at a load of 100 to 180. Peaks in MiB:

| Case | Budget | Before | After |
|---|--:|--:|--:|
| The feed's, 14 runs side by side on all cores | 256 | 200 to just over 256 | 158 to 165 |
| The same, 18 runs on one or four busy cores | 256 | 201 to 228 | 160 to 174 |
| The other reads, one run each | 256 | 198 to 210 | 158 to 165 |
| Bodies of 50,000 records, three runs | 256 | 229 to 239 | 187 to 199 |
| The other bodies, uploads and adds, one run each | 256 | 182 to 213 | 154 to 173 |
| The gateway's crowds, the largest | 512 | 421 | 375 |
| Slow and muted nodes | 512 | 411 to 426 | 380 to 394 |

**Cost.** The heap's limit is at most 106 MiB in place of 128 on a node of 256, 314 in place of 352 on one of 512, and falls by 26 at 1 GiB. Such nodes collect more often and shrink their caches sooner. Budgets from 1,280 MiB keep theirs. Fewer large JSON bodies wait at once. The limit is still a soft one, as [the manual](../../docs/overload.md#memory) says.

**Tests.** Those two, unchanged, and `TestASmallNodeLeavesAQuarterForBursts` and `TestAReplyKeepsNoMoreThanItIsChargedFor`, which fail every time without the fix.
