# Edits that were sent again after `author_unknown` erased colleagues' changes

**Found by** an independent tester (a model). 0.5.0 had it on shared tablets, and [a later fix](unseen-user-edits-as-only-user.md) brought it to those of one user.

**How it showed.** Ana patched one order and deleted another while her callback failed. The office changed both. She resolved the problems with their edits, and the office's values went with no conflict.

**Cause.** The sync that parked the edits also brought the office's changes, and a retry claims to have seen today's record. That suits an edit which a server has judged, since its problem tells of the change.

**Fix.** Such a retry keeps the first edit's claims, and a request its `seen` (`sqlstore/unjudged.go`). If they differ from today's record it is frozen, so that no new draft replaces them. A put of a record that has since gone is `not_found`, as a patch is.

**Rejected.** A conflict of the tablet's own. It would let the rest of the call apply, ignore the operator's policy, and tell the office nothing.

**Cost.** An app that has shown its user the new value before resolving gets a needless conflict. A resent request behind one that is refused can be refused needlessly too.

**Test.** `TestAResentEditWithoutAnAuthorMeetsOthersChanges`, `TestAResentRequestWithoutAnAuthorSaysWhatItFirstSaw` and `TestAResentPutBehindAnotherClaimsNoValueThatHasComeSince`.
