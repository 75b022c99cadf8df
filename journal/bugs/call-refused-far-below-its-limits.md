# A small call was refused as too large

**Found by** a model testing release 0.3.0.

**How it showed.** 6,000 small creates under one rule, or patches with `seen` over 7 MB, were told that they read over 128 MiB.

**Cause.** Estimates of time were added to the bytes read.

**Fix.** The two are counted apart. Time has its own bound and message, large enough to compare all that a call may read. It still ends an entry between calls as before.

**Cost.** The longest call can keep its shard for 33 times as much estimated work. That was not timed.

**Test.** `TestACallWithinItsLimitsAppliesDespiteRulesAndComparisons`.
