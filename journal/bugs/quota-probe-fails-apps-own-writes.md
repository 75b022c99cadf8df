# Measuring the quota fails the app's own writes

**Found by** an independent tester (a model). It is open, and 0.5.0 has it.

**How it shows.** With 300 MB of quota, nearly all free, 4 of 185 writes to the app's cache failed while the tablet edited.

**Cause.** Chromium does not tell the free quota, so `worker/quota.ts` takes all of it for a moment, under a lock that only the library knows.

**Why it stays.** To learn that some room is free, a probe has to take it. So probing only for what the store is about to need would lower the threshold, to about 128 MiB for a small store, and not end the bug. It would also change what downloads and the spare file take for ample room. That was weighed, and not built.
A whole fix is not to measure at all: to hold every reserve as a file, and go by failed writes. That is a new design of `sqlstore/space.go` and `attach/space.go`.
