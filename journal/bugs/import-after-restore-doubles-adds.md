# Importing again after a restore counted a tablet's adds twice

**Found by** a model testing imports.

**How it showed.** A tablet added 8 hours, and the nightly file took in the total. After a restore the file was imported again, as the manual says, and the tablet offered its add again: 16 hours, with no conflict.

**Cause.** The office's writes come back before the tablets' edits, also those that were made from them. Nothing told the server that a value might include an add.

**Fix.** On a restored cluster an imprint notes the epoch in which an import wrote a number other than 0, or a list with items (`decide/totals.go`).
A tablet keeps with each add and append the fingerprint that it saw, and sends it only when it offers the edit again. If the field has such a note, the edit applies only on top of what it saw: the imported value, or the present one.
Otherwise that field meets a `kept_server` conflict, which the office can apply as an add.

**Rejected.** Comparing with the value that the add first produced. Two tablets that each add 1 and return in the other order would look like a double.

**Cost.** An add that the file does not hold is a conflict too, if it was made on top of another tablet's that has not returned, or if it was saved by 0.3.0. A restored cluster reads an imprint for each add that is offered again. Not timed.

**Since.** The note now covers [every total that the office sets](resent-total-doubles-add.md).

**Tests.** `TestAFileThatHasTakenInAnAddDoesNotDoubleItAfterARestore`, `TestAnAddThatLostToATotalIsAppliedAsAnAdd`.
