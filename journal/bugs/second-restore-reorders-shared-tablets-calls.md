# A second restore lists a shared tablet's calls out of order

**Found by** an independent tester (a model).

**How it shows.** Ana and then Ben set one field from one tablet. A restore names both for review, and only Ana syncs. After a second restore Ben syncs first. His call is listed first, and no review is refused. Her older value wins, and his is kept in an `overwrote` conflict.

**Cause, by reading.** Only a hand-in names the earlier calls that it must wait for. Ben's is still a queued edit, which the server lists as it rejects it, while Ana's is a hand-in that waits for her.

**Fix.** Her hand-in counts as an earlier call to its records, so his waits for her. That is needless if an ordinary rule has refused hers, which the store cannot tell.

**Test.** `TestReviewKeepsTheOrderOfASharedTabletsCallsThroughASecondRestore`.
