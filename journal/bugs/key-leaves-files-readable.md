# A first key leaves attachments readable

**Found by** a model testing the tablet library.

**How it showed.** After the first `Open` with a key, photos were still plain in `STORE-files`.

**Cause.** That database was encrypted only at its first use.

**Fix.** `Open` encrypts it.

**Cost.** That `Open` copies the attachments too, and fails if there is no room for that.

**Test.** `TestFirstKeyEncryptsAttachmentsAtOnce`. It fails on 0.3.0.
