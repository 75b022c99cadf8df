# A larger program outgrew the smallest nodes' memory budget

**How it showed.** `TestOfficeReadsOfALargeRecordStayWithinMemory` peaked at 261 MiB under `--memory 256MiB`, once in three runs on a busy machine. Three more runs of that case peaked at 229 to 249.

**Likely cause.** The spreadsheet and PostgreSQL libraries grew the program from 72 to 96 MB, and its pages count as resident. `--version` alone peaks at 40 MB against 34, and at 65 MB straight after linking.
`heapLimit` left a small node 96 MiB for the text and a burst, which was chosen for the smaller program.

**Fix.** It leaves 116 MiB. Budgets above 371 MiB are unchanged. The test is unchanged.

**Not ended.** Twelve runs of the cases with noise now peak at 205 to 215 MiB, against 212 to 236 on 0.4.0. But one more, at a load average near 100, peaked at 259. So a starved collector can still fall behind these replies; 0.4.0 was not run at that load.

**Cost.** A node of 256 MiB has 140 MiB of heap in place of 160, and so collects more often. Not timed. The spreadsheet library is 18 MB of the growth, and a smaller one would give that back.
