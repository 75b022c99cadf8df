# After a restore, a create landed in the wrong region

**Found by** a model testing backup and restore.

**How it showed.** A tablet moved a record from north to south, deleted it, and made a new one with that id in north. After a restore the new record was in south, with no problem shown.

**Cause.** That of [create-overtakes-delete-of-moved-record](create-overtakes-delete-of-moved-record.md): the two regions' uploads were offered again side by side.

**Fix.** When a restore makes uploads pending again, the store marks those with a delete. An upload with a create waits for the earlier ones of those in other regions. On a shared tablet, uploads that probes have found lost are ordered by type and id.

**Cost.** After a restore, a create waits until the deletes in other regions have been offered again, whatever their ids. Not timed.

**Test.** `TestCreateStaysBehindTheDeleteThatFreesItsIDAfterARestore`.
