# After one slow failure of the callback, the next user read as the last

**Found by** an independent tester (a model). No release hid any table.

**How it showed.** The app named nobody, and its callback failed once after 1.5 s. Ben then signed in, and read Ana's salaries for 15 s.

**Cause.** After such a failure reads did not ask for ten times as long, so that an app that is offline stays quick.

**Fix.** If the app names nobody they go on asking, one call at a time, and wait 50 ms for each.

**Rejected.** Showing only what every user may read while the callback fails. That would hide a user's own tables whenever she is offline.

**Cost.** Such an app's reads wait up to 50 ms for each call that fails.

**Left.** A slower answer counted as none, and the last user's sight stayed. [That has been fixed since](user-without-token-reads-whole-copy.md), for stores that have had two users.

**Test.** `TestASlowFailureOfTheCallbackDoesNotKeepTheLastUsersSight`.
