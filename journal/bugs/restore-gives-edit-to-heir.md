# After a restore, a login's next holder sent its last holder's edit

**Found by** a developer (a model), by reading [the fix for unsent edits](edits-under-login-go-to-heir.md).

**How it showed.** An add was saved under the login `lopez`, and a restore lost it. The token of another user with that login saved it again.

**Cause.** A change of holder parked only the unanswered edits. Retained uploads, hand-ins and requests kept the login as their author.

**Fix.** Those uploads are from then on only probed for. If a restored cluster lacks one, its edits are parked as `author_unknown`. Hand-ins and requests pass to the last holder's lasting id.

**Cost.** Their author has to resolve them. With a store of 0.4.0 or earlier, which noted no holder, that goes for the edits saved under a login before the upgrade, even if it has not changed hands.

**Rejected.** Giving the uploads to the lasting id too. An app that names the heir by the login goes on with the same writer, so the heir's uploads would wait for someone who has left.

**Test.** `TestASavedEditIsNotOfferedAgainByTheHeirOfItsAuthorsLogin`.
