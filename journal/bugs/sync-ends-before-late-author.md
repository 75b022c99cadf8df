# A sync returned nil with edits unsent, if their author was named as it ended

**Found by** a model, when `TestPutKeepsAFieldThatItsOwnCallAddsTo` failed once on a loaded machine. The cause was read from the code, and a new test gives the same symptom.

**How it showed.** `Sync` returned nil after one request, and four edits were still unsaved. The next sync would have sent them.

**Cause.** An edit whose `Config.Token` takes over 250 ms is saved without an author, and is not sent. A sync then returns `ErrEditsWait`, but only if the answer is still out when it ends. One that came after the run's last look at the queue escaped both.

**Fix.** A sync during which such an answer was stored runs once more.

**Cost.** One more request, in that case alone.

**Test.** `TestSyncSendsAnEditWhoseAuthorIsNamedAsItEnds`.
