# `close` during a watch's query made it throw

**Found by** a model testing attachments and the bindings.

**How it showed.** A TypeScript app died of an unhandled `cancelled` when it closed the tablet while a watch loaded.

**Cause.** The query's own failure was passed on, though closing had caused it.

**Fix.** A watch whose query fails while the store is closed or suspended asks again, and so ends as `closed` or waits for `resume`.

**Cost.** None.

**Tests.** `TestAWatchWhoseQueryRunsOutlivesSuspendAndEndsAsClosed`. The conformance case `slow-attach` closes once during such a query, which need not hit the moment.
