# A later move makes an attach fail

**Open.** Found by a model testing this release's fixes. No fix has been tried; this is its report.

**Kind.** Wrong order: the photo is not attached, and the app gets an error. 343b9fd (`unawaited-attach-overtaken`) left this input out.

**Promise.** L4, and docs/typescript.md: a stream's patch "comes later, as its user's, unless a later call has edited its field". `Attach` "counts as of its call".

**Trigger.** `attach` of a stream, not awaited, and then a `move` of the record: `applySync` after `fs.createReadStream`, or `apply` during a stream that pauses for 3 s.

**Got.** `attach` rejects with `not_found` once it has used up the stream. The moved record has no photo, and the app gets no reference with which to try again. **Expected** the photo on the moved record.

**Cause.** client/files.go:146 patches the old ref after the copy. `inOrder` (client/attaching.go:49) notes later edits of the field and deletes, but not moves.

**Repeats** 3 of 3, in both ways. The control passes.

**Fix.** Let a pending attachment follow a saved move, or give the patch its place in the queue at the call.

**Elsewhere** (not run). A move that a sync brings during the copy; Go, C, Kotlin and Swift, which do not wait for an attach.
