# Room on a full disk

A tablet must send its edits and drop a need after something else has filled its disk. Both write to SQLite's log first, and 512 KiB were kept for that.
But a transaction's size depends on the app's indexes, on the size of its records and on how many edits an upload has.

| Option | Verdict |
|---|---|
| Cut uploads by their number of records | Rejected. A call cannot be cut, and two copies of a store must cut alike whatever their disks |
| Try a receipt whole, and again in parts if it fails | Rejected. Storing an answer changes its outcomes, so it cannot simply be repeated |
| Only a larger spare file | Not enough: a receipt may rewrite a whole text index |
| Only smaller transactions | Not enough: to delete one record takes its size, since its pages are overwritten |
| Both of the last two | Chosen |

The spare file is as large as the store, from 512 KiB up to 12 MiB or a 32nd of the disk. Edits and attachments leave as much free.
With under 64 MiB free, a receipt, a purge and a change of needs put off the redrawing of their records (`sqlstore/sparing.go`). Those follow in batches that are halved until they fit.
A flag in the store makes the next opening finish after a kill.

**Cost.** Up to 11.5 MiB more on the disk, written once, and new edits are refused that much sooner. One more look at the free space for each receipt.
On a short disk a query can see some of a receipt's records as saved, and others as still pending.

**Since then,** the file also holds [room for refusals](bugs/refusal-outgrows-spare-file.md), and [takes its room back](bugs/disk-filled-twice-locks-edits-in.md) after each write.
