# Edits still conflict with the tablet's own refused edit

**Open.** Found by a model testing this release's fixes. No fix has been tried; this is its report.

**Kind.** False conflict; the later edit does not apply, and stays as a problem. The fix of `false-conflict-after-refused-edit` (134bfdc) is incomplete. Not a regression: 0.3.0 fails too.

**Promise.** docs/client.md: "no edit conflicts with such an edit" (one that fails or is withdrawn). E3, E4.

**Trigger.** One tablet, offline, no other writer. A rule refuses one edit.
- `append`, `add`, `patchadd`: a put drops a field; a refused append, add or patch brings it back; a valid append or add follows. That gets `removed`.
- `delete`: a put drops a field; a second put is refused; the delete gets `changed`, and the record stays.

**Cause.** For the first three: ca1a370 restates `Existed` only in unsent edits (`sqlstore/rework.go`, `restate`). `unsure.claimedBy` (`internal/tablet/device/claims.go:20`) holds back no add or append, so it shares the upload, and `record.FailedPatches` does not cover `Existed`.
For the delete I did not find the cause. It does wait; probably `replay.proves` fails because the refused put carries the earlier edit's removal.

**Repeats.** Always. CONTROL=1 syncs after each edit.

**Fix.** Hold back an add or append with `Existed` behind an edit of the upload that makes that field.

**Elsewhere.** Random runs with the library also showed these, which the check does not have:
- A refused add with a place, then a patch with that place: `kept_server` for the place. `noteCall` keeps only patches.
- Put, two refused puts, put: two `kept_server` problems for one field, which keeps the old value.
- Patch, a refused call of add and put, put: `overwrote`.
