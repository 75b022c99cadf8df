# After a sign-out, the next user's screen kept the last one's tables

**Found by** an independent tester (a model). No release hid any table.

**How it showed.** The app called `SetUser("")` and later `SetUser("ben")`. No watch woke, so Ana's salary stayed on the screen.

**Cause.** `SetUser` told the watches only if the app had named somebody. Without a name, reads go as the last user.

**Fix.** It also tells them if the last read was for another user. So does a token that comes after a read has stopped waiting for it.

**Cost.** None.

**Test.** `TestASignInAfterASignOutWakesWatches`.
