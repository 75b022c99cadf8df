# The photo of an old problem was deleted everywhere

**Found by** a model testing attachments and the bindings.

**How it showed.** An edit with a photo failed its precondition. Weeks later the tablet and the cluster had both deleted the photo, and a retry saved a dead reference.

**Cause.** The tablet kept an acknowledged file only for `Config.Retain` or for a record, and the cluster only for the grace or for a record. A problem is no record.

**Fix.** The device's own files stay while a problem or an unsaved edit names them, even in a full cache. They are shown to the cluster again when their acknowledgement is older than the retention, and when `Resolve` retries them. The cluster asks for the bytes only if it lacks them. A photo that both had deleted cannot be brought back.

**Cost.** Such files may hold the cache over its limit. The queue is searched for references before an eviction, and at most once an hour for renewals.

**Tests.** `TestProblemKeepsItsPhoto`.
