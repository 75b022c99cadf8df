# `Attach` to a PostgreSQL row waits for a later edit's token call

**Found by** an independent tester (a model). It is open, and 0.5.0 does not have it.

**How it shows.** The app names nobody. Its callback fails for the `Attach`, and hangs for an edit during the copy. The `Attach` returns only after that, within two minutes.

**Cause.** [It waits on purpose](slow-token-parks-requests-photo.md), or it would be sent as that later edit's author. That was the worse bug.

**Not tried,** for lack of time: parking the photo at once.
