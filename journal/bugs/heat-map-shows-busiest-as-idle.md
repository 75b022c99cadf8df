# The heat map shows the busiest group as idle

**Found by** a model testing the console in a browser.

**How it showed.** 0 B/s after an import into one region, after a split, or after the first burst to an idle table of two groups.

**Cause.** A rate came only from two looks at the same group. A new group had none, and nor had a table's first writes.

**Fix.** What the known groups do not account for, closed groups' rates included, is shared among the others by size. Regrouping still goes by the measured rates, so that one split does not cause the next.

**Cost.** A shared rate is an estimate, and fades within about a minute. A new leader still starts from nothing.

**Test.** `TestNoWriteIsMissingFromTheRatesThatAreShown`. It reads the new field, so it cannot run on 0.3.0.
