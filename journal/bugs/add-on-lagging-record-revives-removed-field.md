# An add to a lagging record brought back a removed field

**Found by** a model checking the record of requests.

**How it showed.** On a shared tablet Ana's append waited for Ben, so the record stayed as it was while the office removed `hours`. She saw 10, added 5 and saw 15. The server ended with 5, and there was no conflict.

**Cause.** An add said that its field existed only if the downloaded copy had it. A record with an add in doubt is shown from its base instead. 0.3.0 has the same line.

**Fix.** The claim is made once the field that the writer saw is known to have been saved (`sqlstore/existed.go`). As the add is queued, that is so if the copy has it, or the state beneath the unsaved edits: the base, and the saved edits that the copy lacks. [The other half](add-after-unsaved-add-revives-removed-field.md) comes at a receipt.

**Cost.** An add to a field that shows and that the copy lacks reads the record's saved edits. Not timed.

**Test.** `TestAnAddToALaggingRecordDoesNotBringBackARemovedField`, which fails without the fix.
