# A real bucket behaves in ways that the tests' stand-in did not

**Found by** a model auditing 0.4.0 against minio-go's source and Amazon's documents.

**Cause.** The code assumed what a small stand-in does: it reads each body before it answers, its 404 is true, every key has every right, and a delete deletes.

| How it showed | Why | Fix |
|---|---|---|
| An early `503 SlowDown` during a change of bucket panicked two nodes of three | minio-go rewinds a body that can seek, while net/http is still reading it | Each attempt gets a pipe of its own, and the node retries. Uploads and the move from the disks shared a reader too, and now use the same code |
| A proxy's 404 for five seconds made files `not_uploaded`, and `status` counted them as lost for an hour | minio-go makes `NoSuchKey` of any 404 | One without S3's XML, which includes every HEAD, must be borne out by a listing of that key. A read that reaches the end of a lost object has it checked again |
| With keys that may not list, no loss was counted, and a change of bucket moved nothing | Amazon then answers 403 for an absent key | The trial lists, asks for an absent key, and names the missing right. The second also catches a right that is limited to a prefix |
| A change of bucket made 22 objects of 12 files, and logged each as damaged | The copy read through the path for downloads, which tried the new bucket first and took its 404 for damage | It reads the old bucket alone, and absence from another bucket is no damage. An object keeps its name, so two copies at once leave one |
| Deleted files stayed in a bucket that keeps versions | A delete without a version only adds a marker | The daily sweep repeats the trial, which shows whether versions are kept, and then lists and deletes versions. That also takes those that 0.4.0 left |
| A PUT over HTTPS had no checksum | The payload was unsigned | It is signed with the file's hash, and has a `Content-MD5` |

**Why two checksums.** The hash is known already, and Amazon checks it, but the trackers of some other stores report that they do not. MD5 costs one more read of the file before the PUT: from the page cache for an upload, and from a node for the one move from the disks. In a change of bucket it replaces the read that verified the object.

**Rejected.** `GetBucketVersioning` needs a right that no existing key has been asked for. Listing versions first, and falling back when that is refused, would hide a missing right. Taking a 403 for absence when a listing lacks the key would let a lapse of rights mark files as lost.

**Not checked.** Amazon itself. Versions and checksums ran against SeaweedFS 4.18, and the rest against stand-ins. A bucket with suspended versioning is recognised by the delete marker in a HEAD, as Amazon documents; that has not run.

**Tests.** All of `s3_test.go` in `internal/server/files`, and `TestDeletedFilesLeaveABucketThatKeepsVersions`.
