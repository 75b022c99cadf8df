# `files restore` could not fill a new bucket while the old one was silent

**Found by** a model testing this release's fixes. The bringing over of objects brought it in.

**How it showed.** The old endpoint took connections and never answered. `files restore` exited 1 after 126 s, and the new bucket had none of three photos.

**Cause.** Before it asked for the bytes, the node read the former bucket, which took minutes to fail. So did a tablet's upload, a download and each file of a pass of repairs.

**Fix.** A former bucket is read only if it has answered in the last 20 s. Otherwise one trial request goes out, which all callers share and wait at most 3 s for. It runs on, so a slow bucket is heard in the end. An upload or a restore also gives the move itself only 3 s, and then takes the bytes.

**Cost.** One `HEAD` to a former bucket every 20 s while it has files. A large file that is on its way over may be uploaded again.

**Tests.** `TestFilesAreRestoredWhileTheFormerBucketIsSilent`, which fails without the fix, and `TestASlowFormerBucketGivesUpItsFiles`.
