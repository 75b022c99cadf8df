# `files restore` cannot fill a new bucket while the old one is silent

**Open.** Found by a model testing this release's fixes. No fix has been tried; this is its report.

**Kind.** Recovery fails. A regression of b4c1229: 0.3.0 passes the check in a second.

**Promise.** docs/attachments.md: `grouplog files restore BACKUP` "brings back files of which a running cluster has lost every copy"; objects.go:13, "the file may be sent again".

**Trigger.** The bucket's endpoint takes connections and never answers. The operator names a new bucket and runs `files restore`.

**Got.** Exit 1 after 126 s, `context deadline exceeded`, and 0 of 3 photos in the new bucket. **Expected** the photos back, as in the control, where the old endpoint closes connections.

**Cause.** The restore first asks whether the file is stored, and waits 30 s (backup/loadfiles.go, `isStored`). `acknowledged` calls `secureObject`, which reads the former bucket (files/objects.go:49). That takes a minute or more to fail, so `errFormerAway` is never reached, and the bytes are never asked for. No command forgets a former bucket.

**Repeats** 2 of 2. The control passes.

**Fix.** When someone offers the bytes and the present bucket lacks them, take them without asking the former one, or give it a few seconds.

**Elsewhere** (not run). `finish` makes the same call, so a tablet's upload of such a file waits too. An endpoint that drops packets should do the same through the dial's timeout.
