# Pruning dropped a file that had just been uploaded again

**Found by** the model that wrote the code, which listed it, as `pruning-drops-reuploaded-file`.

**How it showed.** It was found by reading.

**Cause.** Pruning asked the catalog, and then deleted. In between, the file could be uploaded, and found to be in the backup already.

**Fix.** From the question to the delete, a copy of that file fails. It is then listed as lacking, and the next point copies it.

**Cost.** None.

**Tests.** `TestAFileThatIsUploadedAgainAsItIsPrunedDoesNotPassForCopied`.

**A late delete.** That guard is in one node's memory, so a node that was paused between the two steps until another had the duty could still do it. It now waits for the delete's answer, asks the catalog again, and copies the file back, even after its duty has ended. That costs one more question for each deleted file.
`TestAFileThatALateDeleteTakesFromTheBackupIsPutBack` holds the delete in a proxy, and fails without that.

If that node also dies, or stays cut off for a minute, the shard's next base copies the file, and `verify` names it meanwhile. The cluster has it throughout, and the promise lets an attachment come later. A lease would only move the gap, since neither a folder nor every bucket has a conditional delete.
