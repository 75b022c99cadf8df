# A tab that was refused as another user's read her tables, and withdrew her edits

**Found by** an independent tester (a model). 0.5.0 hid nothing.

**How it showed.** Ana's tab had her token. Ben opened one with only `refreshToken`. His edits were refused, but `select` gave her salaries, and `withdraw` removed her call.

**Cause.** Only edits and downloads had such a tab asked whose it is.

**Fix.** If it is newer than the sign-in, so do reads, `withdraw` and `removeFile`, which fail with `in_use` for another user. An older tab goes on showing what the new user may read, since it is he who sits in front of it.

**Cost.** Such a tab's first read waits for its `refreshToken`, five seconds at most. Once that has failed, each read waits 250 ms at most, and goes as [the user who is signed in](user-without-token-reads-whole-copy.md).

**Test.** `sdk/conformance/cases/browser/refused-tab.jsonl`.
