# A delete that never applies drops an earlier attach, silently

**Open.** Found by a model testing this release's fixes. No fix has been tried; this is its report.

**Kind.** Lost work, with no problem. New in 343b9fd (`unawaited-attach-overtaken`).

**Promise.** P7: an edit ends as applied or as a visible problem. `Attach` "counts as of its call".

**Trigger.** A record is deleted while an attach to it is still copying. The delete is then withdrawn (Undo), or the server refuses it as stale (`changed`).
The check uses TypeScript: a stream that pauses for 3 s, and an ordinary `fs.createReadStream` followed by `applySync`.

**Got.** `attach` resolves. The record lives on without the photo, and no problem holds the attach. **Expected** the photo on the record, as when the attach is awaited.

**Cause.** client/attaching.go:49 marks the attach as overtaken when the later edit is only queued, and line 39 then returns nil and saves nothing.

**Repeats** 3 of 3, in both ways. The control passes.

**Fix.** Give the patch its place in the queue at the call, or keep the overtaken patch with the call that overtook it, and queue it or make it a problem if that call is withdrawn or fails.

**Elsewhere** (from the code, not run). A later patch of the field that is withdrawn, fails its condition, or is aborted with its call. Go, C, Kotlin and Swift do not wait for an attach at all, so there any delete during a copy does it.
