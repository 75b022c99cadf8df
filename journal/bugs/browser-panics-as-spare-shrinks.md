# In a browser, a few MB of edits stopped the store for good

**Found by** an independent tester (a model). Two fixes of this release caused it: e483fe6f made the spare file shrink, and eab4c6dc made it do so after every large queue. 0.5.0 does not have it.

**How it showed.** After 2 MB of queued edits had been sent, every call failed with `internal`, and so did each later `open`. Rank 1.

**Cause.** The spare file shrinks by `os.Truncate`, and the worker's file system had only `ftruncate`. Go panics at a call that is missing. No test in a browser had shrunk that file.

**Fix.** The worker has `truncate`. The tester found no other call in the library that it lacks.

**Cost.** None.

**Test.** `sdk/conformance/cases/browser/large-queue.jsonl`, which failed without the fix.
