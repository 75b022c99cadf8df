# After a restore, one user's retry of another's failed add was not sent until that other user signed in

**Found by** a model testing the fixes to the tablet library.

**How it showed.** A call of Ben's with an add failed after the backup, and the cluster was restored. Ana made the add again with `ResolveAll`. Every sync of hers returned `ErrEditsWait`, and so did her later edits of the record. Nothing was lost.

**Cause.** Another copy of the store may still send Ben's call to the restored cluster, and succeed. To count once, the retry waits until the number of Ben's upload is taken, and only Ben sent his uploads.

**Failed attempt.** Sending the retry once a probe had found the upload lost. A copy that came later then made 10 + 5 into 20, as `TestRetryOfAnotherUsersAddIsNotDoubledByACopyThatComesLater` shows.

**Wrong guess.** That a fix needed a change of the protocol, since Ben's chain goes in order and may have other lost calls. But calls can already vacate an upload.

**Fix.** All of Ben's calls vacate that upload and the lost ones before it. Ana's sync sends those with nothing but invalid edits, which takes their numbers and applies nothing in his name. His calls wait for him, in order (`device/turns.go`). If the cluster refuses one, as when Ana may write none of its types, the retry waits as before, and can be withdrawn.

**Test.** `TestRetryOfAnotherUsersAddDoesNotWaitForThatUserAfterARestore`.
