# The example app's second note erases its first

**Found by** an independent tester (a model).

**How it showed.** Where the office had written `notes` as text, two notes in quick succession left only the second.

**Cause.** [The fix for such text](example-app-misleads.md) patched the field from the last drawing of the page.

**Fix.** Such notes take turns, and each reads the record first.

**Cost.** None.

**Test.** `sdk/conformance/cases/browser/example-app-notes.jsonl`.
