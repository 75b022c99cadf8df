# After a change of bucket, one lost file keeps `status --wait` and `node drain` from ending

**Open.** Found by a model testing this release's fixes. No fix has been tried; this is its report.

**Kind.** An operator's hang, and a wrong status. New in b4c1229.

**Promise.** N2 and A8: the commands wait for repairs that can be made. A missing object "counts as lost in `status`".

**Trigger.** One object is missing. The operator changes the bucket, and `status --wait` ends and reports it as lost. No backup has it, so the operator revokes the old bucket's keys. A node restarts.

**Got.** The file goes from lost to "1 attachments are short of copies". `status --wait` and `node drain n4` have not ended after 60 s each, and nothing in the code ends that while a record names the file. **Expected** that it stays lost, and that both end, as in the control.
The manual says to keep the old bucket until no attachment is lost, but with a file that is lost for good that moment never comes.

**Cause.** A lost row keeps its former bucket's number, so each pass reads that bucket again (files/objects.go:49). Any error but 404 is `errFormerAway` (line 53), which repair.go:357 counts as due, even if the row already says `Lost`. No command forgets a former bucket.

**Repeats** 2 of 2. The control passes.

**Fix.** Count a row that is `Lost` as lost. Let the operator give up a former bucket, and have `status` name the one that does not answer.

**Elsewhere** (not run). `node add`. A bucket that dies outright: files newer than the last backup stay "short of copies", and are never reported as lost.
