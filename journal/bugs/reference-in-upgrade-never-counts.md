# A reference written during an upgrade from 0.1.0 never counted

**Found by** a model testing attachments and the bindings in release 0.3.0.

**How it showed.** The record was saved, the file was stored later, and the download answered `not_uploaded`.

**Cause.** Until the upgrade ended, edits passed without their references being noted.

**Fix.** They get `unavailable` until then, as uploads do. A shard that a node of 0.1.0 still leads knows nothing of files, and takes the edit as before.

**Cost.** Such edits wait for the last node.

**Tests.** `TestAReferenceWaitsForAnUpgradeFromTheFirstRelease`.
