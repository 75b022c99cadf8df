# An edit after the site's data was cleared vanishes

**Found by** an independent tester (a model).

**How it showed.** For about ten seconds `apply` still returned, and after a reload its edit was gone.

**Cause.** The open handles went on writing to deleted files.

**Fix.** Each flush also looks for the store's folder. If that is gone the worker ends, and the page must be loaded again.

**A wrong guess.** We first told the app to open the store again, and that hung. In Chromium, a page from before the clearing shares no locks with a later worker. `open` now notices that, and fails.

**Cost.** One more call to the browser for each flush.

**Test.** `sdk/conformance/cases/browser/cleared-site.jsonl`.
