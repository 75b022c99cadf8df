# `export` loops and takes all memory if a record with half a surrogate pair moves meanwhile

**Open.** Found by a model testing this release's fixes. No fix has been tried; this is its report.

**Kind.** Hang and memory exhaustion: about 200 MB a second. One forgotten run reached 50 GB in four minutes. **Do not run it by hand without a limit**; the check kills it at 600 MiB. New in ab0a322.

**Promise.** I11, M2.

**Trigger.** A tablet saves `"cut \ud83d"` (an emoji cut in half; `grouplog device` and the server accept it, and `office get` and a quiet export give it back). The record changes region during an export. CONTROL=1 has the whole pair.

**Cause.** `Record.stored` (`internal/server/office/follow.go:82`) calls `Content.fields` (`content.go:93-102`), which was written for requests that have been checked. Its decoder lacks `AllowInvalidUTF8`, and it ignores errors. `ReadValue` fails without advancing, `PeekKind` stays `"`, and the loop appends a field for ever.

**Repeats.** 2 of 2 runs of the check, at the first export, and twice in a random run. 23 other odd values and names were exported exactly while moving.

**Fix.** Decode with `asStored` there, and return the errors of `ReadToken` and `ReadValue`.

**Elsewhere.** The server's three callers of `fields` get only requests that `checkShape` has passed.
