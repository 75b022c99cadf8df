# A consumer lost its hold over a change that it may not read

**Found by** a model testing release 0.3.0.

**How it showed.** Once a change to another table had been trimmed, nothing more was held for the consumer, and its own next change expired.

**Cause.** Trimming judged expiry by the consumer's filter, without its reader's scopes.

**Fix.** Trimming waits for every consumer.

**Cost.** A consumer that really has expired holds the log for its `hold_seconds`, within the log's size limit, until it is removed.

**The list had the same cause.** It judged each consumer by the lister's token, so the operator was shown `expired` for one that its own reader could still use. A consumer now keeps the read scopes with which its device last used it, and is judged by those.
Until that device has used it they are unknown, so a list that would say `behind` or `expired` says `unused`.

**Test.** `TestReview/holds`.
