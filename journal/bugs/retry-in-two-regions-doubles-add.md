# A retry in two regions counted twice after a second restore

**Found by** a model that played random stories through restores.

**How it showed.** A call added to two records, and failed after a restore because one had moved. `ResolveAll` made both adds again, each in its region. The next backup held the first call, and 10 + 5 became 20 in one record.

**Cause.** Edits to two regions are two calls. The first was linked to the failed call, which was then struck off whole.

**Fix.** Only the problems that a call repeats are struck off (`sqlstore/retried.go`).

**Test.** The script in `internal/lab/stories/testdata`.
