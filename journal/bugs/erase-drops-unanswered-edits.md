# An erased tablet dropped failed edits whose reply it had lost

**Found by** a model testing the tablet library.

**How it showed.** An upload with failed edits lost its reply, and the tablet was then ordered erased. It erased itself, and the office had no trace of those edits.

**Cause.** The server answered the repeat with its first receipt, and listed nothing. The tablet stripped every outcome from any receipt during a surrender, so the edits counted as handed in.

**Fix.** `withoutHandedIn` strips only the outcomes from the first `device_erased` on, which also suits an upload that was decided in part. The others become problems or follow their records, and are then handed in.

**Cost.** One more round of handing in, in that case.

**Test.** `TestEraseHandsInWhatFailedBeforeTheOrder`.
