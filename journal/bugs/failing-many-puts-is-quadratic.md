# Failing thousands of puts of one record took quadratic time

**Found by** an independent tester (a model).

**How it showed.** A sync that failed 4,000 puts behind a condition took seconds, and over twenty times as long as one that failed 500.

**Cause.** Each failed put went through all that had failed before it, for the fields that it inherits. And each failed edit had SQLite parse its upload's description, which lists every edit.

**Fix.** A transaction gathers those fields once for each record, and reads the description once.

**Cost.** None.

**Test.** `TestFailingALongQueueOfPutsTakesWorkInProportion` counts allocations, and so shows the first cause. The second showed only in a profile.
