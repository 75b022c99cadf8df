# Measuring the quota fails the app's own writes

**Found by** an independent tester (a model). It is open, and 0.5.0 has it.

**How it shows.** With 300 MB of quota, nearly all free, 4 of 185 writes to the app's cache failed while the tablet edited.

**Cause.** Chromium does not tell the free quota, so `worker/quota.ts` takes all of it for a moment, under a lock that only the library knows.

**Not tried,** for lack of time: probing only for the room that the store is about to need.
