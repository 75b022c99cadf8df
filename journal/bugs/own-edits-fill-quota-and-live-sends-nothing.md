# At a full quota `live` ends with an I/O error

**Found by** an independent tester (a model).

**How it showed.** After the tablet's own edits had filled 60 MB, `live` failed at each start, with an edit unsent.

**Cause.** SQLite's Go library does not name a full disk in its build for browsers. So the store took it for a failing one, and tried nothing smaller. We had [wrongly closed this](full-quota-fails-sync-as-io-error.md) without tracing it.

**Fix.** The browser's file gives `SQLITE_FULL`.

**Cost.** None.

**Test.** The tester's script, in `internal/lab/openbugs/testdata`, which must pass.
