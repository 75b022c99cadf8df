# A damaged attachment is handed to the app as good

**Found by** a model testing the tablet library.

**How it showed.** After one flipped bit in `STORE-files`, `Fetch` returned wrong bytes for good.

**Cause.** That database had no checksums, and a file was checked only as it arrived.

**Fix.** A file is checked against its hash whenever the app opens it, which also covers databases without checksums. A damaged one is dropped and fetched again. New and rebuilt databases have page checksums.

**Cost.** Each opening reads and hashes the whole file first. Not timed.

**Test.** `TestDamagedAttachmentIsFetchedAgain`. It fails on 0.3.0.
