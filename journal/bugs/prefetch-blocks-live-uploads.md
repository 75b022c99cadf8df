# Under `Live`, one unavailable prefetch stopped new photos

**Found by** a model testing attachments and the bindings.

**How it showed.** A bucket had lost one object. A live tablet that prefetched it never sent its own new photo.

**Cause.** Files travel one at a time, `unavailable` is retried for good, and nothing interrupted a prefetch.

**Fix.** Under `Live`, an upload that becomes due interrupts any prefetch, which resumes at the byte. A file that stays `unavailable` for a second gives way to the others, in uploads, prefetches and an erase. Its turns double in length, and `Config.Patience` counts them together.

**Cost.** While the whole cluster is unavailable, each turn starts its back-off anew.

**Tests.** `TestNewPhotoGoesAheadOfAPrefetch`, `TestUnavailablePrefetchHoldsUpNoOtherFile`, `TestUnavailableUploadHoldsUpNoOther`.
