# An edit goes out as the next user's after a power cut

**Found by** a model testing the tablet library.

**How it showed.** An edit that had got its author late lost it in a power cut, and was sent under the next user's token.

**Cause.** The author was committed without a sync.

**Fix.** It is committed durably, and an edit that has none [is not given away](closed-edit-gets-next-user.md).

**Cost.** One sync for each late answer.

**Test.** `TestAnEditWhoseAuthorCannotBeKnownIsAProblem` covers an edit that is found without its author. It fails without the fix. The sync itself is shown only by the tester's script.
