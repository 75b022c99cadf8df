# A starved node can pass its memory budget

**Not reproduced.** **Found by** `TestOfficeReadsOfALargeRecordStayWithinMemory`, [before small nodes got more room outside the heap](larger-program-outgrows-small-budget.md).

**Attempt.** That test ran with `GOMAXPROCS=8` on one core, which three busy loops and other work shared. Twelve of its cases peaked at 197 to 217 MiB of 256. Nothing was changed. The collector's limit is a soft one, so this does not rule the bug out.

**Second attempt.** With `GOMAXPROCS=32` on one core, 16 of that test's cases peaked at 194 to 229 MiB, and ten runs of a script like it at 197 to 214. On four cores with 1, 3, 6 and 12 busy loops, so that some threads stall while others allocate, 40 cases peaked at 196 to 243.
The script was not kept, since it never showed the bug. The margin is too thin to call it gone.
