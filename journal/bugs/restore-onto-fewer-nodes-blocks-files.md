# After a restore onto fewer nodes, a tablet's photos waited for good

**Found by** a model testing attachments and the bindings.

**How it showed.** A backup of five nodes lacked one photo, and was restored onto three. The tablet that had the photo was told `unavailable` for good, and sent no larger one either.

**Cause.** The restored catalog names the old cluster's holders. An upload waited for each that had not been removed, and the new cluster had never heard of some.

**Fix.** A holder that is not a member is not waited for. On the tablet, a file that is `unavailable` [takes turns with the others](prefetch-blocks-live-uploads.md).

**Cost.** A node that has not yet heard of a new member may ask for bytes that the member has.

**Tests.** `TestAFileWhoseHoldersARestoredClusterNeverHadCanBeSentAgain`, `TestUnavailableUploadHoldsUpNoOther`.
