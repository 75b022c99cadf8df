# A delete that never applied dropped an earlier attach

**Found by** a model testing this release's fixes.

**How it showed.** A record was deleted while an attach to it was still copying, and the delete was then withdrawn or refused. `attach` resolved, the record had no photo, and no problem held it.

**Cause.** The fix of `unawaited-attach-overtaken` left the patch out as soon as a later edit was queued, whatever became of that.

**Fix.** The store notes a *late patch* at the call (`sqlstore/late.go`), with its author and what its writer saw. That replaces the list in memory.
Once it has its value it joins the queue, unless a later edit sets its field or deletes the record. It then stands by, durably, until that edit is saved, which ends it, or gone, which queues it within the same sync.
The same mistake, of judging by the state after the copy, had other forms, which this removes:

- Another's photo that a sync brought during the copy was overwritten without a conflict, and another's delete or move failed the attach.
- The patch failed with a later conditional edit that it had come to stand behind, and did not fail with an earlier one.
- Of two attaches, the retake could meet a conflict with the first.

**Rejected:** a place in the queue at the call. The record's later edits could not have been sent until the last byte, which for a recording takes minutes, and a stream that awaits a sync would hang.

**Also.** `Suspend` failed a copy as `closed`, and now does as `suspended`. In TypeScript, an abort waited for a stalled stream's next piece, and one that came after the patch rejected an attach that had applied.

**Cost.** One more small commit for each attach, without a wait for the disk, and a table in store format 3. Each receipt, and each edit that fails, reads that table, which is nearly always empty.

**After a restore.** A patch that had given way to a saved edit was gone, so its photo was lost if a restored cluster refused that edit. It now waits on a shelf (`sqlstore/shelf.go`) while that edit is retained, with its file, and then becomes the problem `aborted`. `TestAnAttachBehindADeleteThatARestoreUndoesBecomesAProblem` shows it.

**Others' moves.** At first the patch came last, and met a conflict, if the app edited its field in the record's new region. A sync now asks where a late patch's record is; the story "retake after another's move" shows it.
Reads do not show a stream's patch before its last byte.

**Tests.** `TestASlowAttachEndsAsIfItWereAwaited` ends the copy after each step of nineteen stories. The other tests in `client/slow_attach_test.go`, and one in `sdk/typescript/test/client.test.ts`.
