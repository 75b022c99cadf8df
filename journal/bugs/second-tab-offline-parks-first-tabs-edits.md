# A second tab that is opened offline stops the first tab's edits

**Found by** an independent tester (a model). No release had it.

**How it showed.** An app had only `refreshToken`. Once a second tab was open offline, the first tab's edits were parked. After [another fix](unasked-tab-edits-as-anothers-user.md) they failed with `in_use`, and online too until something had asked the new tab (`idle-second-tab-blocks-first-tabs-edits`).

**Cause.** A tab that has yet to say whose it is hid the sign-in from all tabs, and only its token or its end gave that back.

**Fix.** An older tab's edit or sync has the new tab asked, and waits. A token signs its user in. Without one the edit is the signed-in user's, and the new tab is doubted again at its next call.

**Rejected.** Taking the edit without asking, since the next user may have signed in and turned to the old tab. Ending the doubt for good, since the new tab could then not edit offline, even as the last one left.

**Cost.** Beside a tab whose `refreshToken` hangs, the first edit waits five seconds, and later ones up to 250 ms. A new tab that itself edits without a token still signs the last user out, so the others' edits are refused until it gives one or closes.

**Left,** and fixed since: [`live-tabs-photo-waits-beside-reading-tab`](live-tabs-photo-waits-beside-reading-tab.md).

**Test.** `sdk/conformance/cases/browser/second-tab.jsonl`.
