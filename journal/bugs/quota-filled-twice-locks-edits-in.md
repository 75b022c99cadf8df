# The spare file serves only one start

**Found by** an independent tester (a model). 0.5.0 has it.

**How it showed.** The app's own cache takes the free quota before each of two starts, with no sync between them. `open` then failed with `disk_full`, so the edits could not be sent until the app freed room.

**Cause.** The first start gives the spare file up. On a short disk the log is emptied after each write, and Chromium takes an open file's share of the quota back when its worker ends. So the app got that room too, and the next opening could not write one page of the log.

**Rejected.** To take back what is left of the spare file after each write. Each start would still lose the open files' shares, so it would last for two or three.

**Fix.** A log that is emptied or removed keeps a length of 1 to 4 MiB in zeros, which the library does not see: `hollowOut` in `worker/slot.ts`. The next worker takes a log of only zeros for none, and can write that much without asking for quota. It goes with its database.

**Cost.** That much quota for each of a store's two databases while it is closed, and one more flush when a log is emptied. No format changes.

**Left.** [The same outside a browser](disk-filled-twice-locks-edits-in.md).

**Test.** The conformance case `browser/taken-quota`.
