# A rename defeats a revocation, and strands unsent edits

**Found by** a model comparing the manual's settings with what the identity providers document.

**How it showed.** With Entra ID, a user who was revoked by name synced again after a rename, and a name in another letter case revoked nobody, in silence. With Okta, edits waited for a login that no token would have again, or went to the next person who was given it.

**Cause.** A name stood for a person: the user claim in revocations, and `sub` on the tablet.

**Fix.** Both go by [a lasting id](../renamed-users.md), and so does the tie between a file and the record that names it. Barred names are compared without case.

**Tests.** `TestARevocationHoldsAgainstAnotherCaseAndARename`, `TestTheUserBehindANameIsFoundOnAnyNode`, `TestARestoreKeepsTheIDBehindARevokedName`, `TestEditsFollowTheirAuthorThroughARenameAndApplyOnce` and `TestAFileAndItsRecordMayGoUpOnEitherSideOfARename`. Each fails without the fix.
