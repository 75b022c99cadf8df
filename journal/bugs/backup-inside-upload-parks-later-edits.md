# A backup inside an upload made a restore park a tablet's later edits

**Found by** a model following up other testers' leads.

**How it showed.** A backup held the first entries of an upload, of which one call later failed. After a restore the tablet parked that upload and every later one.

**Cause.** The tablet offers such an upload without the failed call, under its original sum. A finished upload was recognised by that sum, and an unfinished one only by its content.

**Fix.** `Upload.continues` accepts the original sum too, if the upload has the edits that are still to come. So a probe, which has none, is still refused, and the tablet counts the upload as lost.
A failed create that has become a `SKIP` no longer blocks the calls that hold another `SKIP`. From cluster format 4, `Progress` keeps the original sum. Older backups have the content's, which is the same for a first sending.

**Cost.** None.

**Test.** `TestAnUnfinishedUploadGoesOnWithoutTheEditsThatItHasLost`.
