# A relay's cache sent a deleted record after trim and erasure

**Found by** a model testing for leaks, and by another testing erasure (`relay-sends-erased-value`).

**How it showed.** A record was deleted and the log trimmed. A node without the shard went on sending new tablets the old snapshot and its log, until the table was written again.

**Cause.** A cached reply was current while the table's ETag was the same. A trim changes the reply's bytes and not the ETag.

**Fix.** A fetched reply says how far its replica had trimmed, and how many of the table's models it had deleted. The check before each use says the last position that was trimmed from the table, and the same count. A reply that is behind in either is fetched again.

**Cost.** One more row read for each table in a check. While a holder has yet to carry out a table's trim, or runs 0.3.0, that table's replies are fetched twice and not served from the cache. Not timed.

**Test.** `TestARelayForgetsWhatIsTrimmed`.
