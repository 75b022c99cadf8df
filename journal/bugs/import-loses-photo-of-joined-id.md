# An imported photo was lost when its id joined another spelling

**Found by** a model testing attachments and the bindings in release 0.3.0.

**How it showed.** The record answered `not_uploaded`, and the file was collected.

**Cause.** References were noted under the row's id, before the leader chose the composed spelling.

**Fix.** They are noted under both. A record that was hit has no row in the catalog, so its file must be attached again.

**Cost.** One more row for such a reference, until it is collected.

**Tests.** `TestAnImportedReferenceIsNotedUnderBothSpellingsOfItsID`.
