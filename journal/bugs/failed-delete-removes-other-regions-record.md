# A failed delete removed another region's record, and told of its ids

Also `delete-reveals-ids-of-other-regions`, and the lead that two-step moves escape rules.

**Found by** a model testing release 0.3.0.

**How it showed.** A delete in north with `moved_to: south` was answered 412, and south's record of that id was gone, against a rule. A token for north alone could tell by the answer whether south had an id.

**Cause.** The server believed any delete with `moved_to` to be the second step of a move. It looked into the named region with its own rights, took whatever had the id there for the writer's copy, and exempted its removal from rules.

**Fix.**
- The office interface refuses `moved_to` outside a move.
- A sync still takes it in both versions, since a migrated store of 0.1.0 sends such deletes. The token must cover the target before anything is looked up. A delete without a hash is no longer spared the guard.
- A put that may be a first step leaves a row with its device and content. Only such a copy is taken back, and only until a move has ended on it or it has been deleted.
- Rules apply to that removal, unless the copy is unchanged and its original lives or has a tombstone. They check the second step as a move.
- If the token cannot read the source, its copy goes without a look there, and is kept as a conflict.

**Rejected.** Only applying rules and scopes to the removal: a failed delete would still have deleted something.

**Cost.** A row for each such put. A copy that was put before the upgrade and whose move fails after it stays, and the tablet shows the problem. Until the upgrade ends, a copy is known by its exact content. Not timed.

**Test.** `TestADepartureGivesItsWriterNoFurtherRights`.
