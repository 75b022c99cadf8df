# Attachments stayed in the first site, which `status` said could be lost

**Found by** a model testing sites.

**How it showed.** A cluster of one site grew to three. `status --wait` said that it survives the loss of any. With the first site went all ten of its earlier attachments.

**Cause.** Sites counted only when a node was chosen for a copy. Repair counted copies, and `status` looked only at shards. An upload that no other site could take at the time ended the same way.

**Fix.** Repair moves one copy out of a site that has them all, and counts the file as short until it has. Such an upload calls for a pass. `status` names no site that may be lost while attachments are being checked or copied.

**Rejected.** Refusing an upload that no other site takes: a full disk there would stop all photos. Adding a copy in place of moving one: up to half as much disk again, for good.

**Cost.** After such growth, each old attachment crosses between the sites once. Not timed.

**Tests.** `TestFilesSpreadToSitesThatAreAddedLater`, `TestAFileThatNoOtherSiteCouldTakeIsReportedUntilOneHas`.
