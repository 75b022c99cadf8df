# An edit under a login goes out as the login's next holder's

**Found by** an independent tester (a model).

**How it showed.** 0.4.0 queued an edit under an Okta login. After the upgrade, a token with the same `sub` and another `uid` sent it.

**Cause.** A token sends the edits of its id and those of its `sub`, and nothing said who had held that login.

**Fix.** The store notes each login's holder. A token of another holder parks the unanswered edits under the login: as `author_unknown`, or `outcome_unknown` if they had been sent. So does the first token with that login, for the edits that an earlier release queued without noting its holder.

**Cost.** A store of 0.4.0 or earlier has nothing that tells the holder from an heir. So with such tokens, the edits that wait in it at the upgrade become problems even for their own author, once. One `ResolveAll` sends them. Tokens whose `sub` lasts are not affected. A sync with such a token reads one more setting.

**Rejected.** Asking the nodes whether the login has had two holders. They know only the users whom they have seen since 0.5.0, and one who has left is not among them.

**Tests.** `TestEditsUnderALoginDoNotGoOutAsItsNextHolders` and `TestAnEarlierReleasesEditsUnderALoginAreParked`.

Saved edits [were mended later](restore-gives-edit-to-heir.md).
