# The spare file serves only one start

**Found by** an independent tester (a model). It is open, and 0.5.0 has it.

**How it shows.** The app's own cache takes the free quota before each of two starts, with no sync between them. `open` then fails with `disk_full`. Nothing is lost if the app frees room.

**Cause.** By reading, `keepSpare` gives the spare up at the first start, and does not make it again without a margin. So the app gets that room.

**Not tried,** for lack of time: giving up only as much of the spare as a write needs, and taking back what is left afterwards.
