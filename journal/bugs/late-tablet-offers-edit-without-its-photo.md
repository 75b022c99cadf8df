# After a restore, an edit returned without its photo

**Found by** a model testing attachments and the bindings.

**How it showed.** A tablet that came back to a restored cluster after more than `Config.Retain` offered its edit again. The photo stayed `not_uploaded`, though the tablet had it.

**Cause.** Edits expire at the end of a sync, by two clocks. Files expired at once, by the tablet's.

**Fix.** On a new epoch, every whole file of the signed-in user is due again, whatever its age. A file that a retained edit names is not dropped, and is evicted last, so a clock that jumps ahead loses none. A tablet that has already met the restored cluster sends such a file at its next sync.

**Cost.** After a restore, one request for each of the user's own files that the device holds. One more query of the files' database in each sync.

**Tests.** `TestLateTabletOffersItsPhotoWithItsEdit`.
