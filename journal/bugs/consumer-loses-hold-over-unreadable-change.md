# A consumer lost its hold over a change that it may not read

**Found by** a model testing release 0.3.0.

**How it showed.** Once a change to another table had been trimmed, nothing more was held for the consumer, and its own next change expired.

**Cause.** Trimming judged expiry by the consumer's filter, without its reader's scopes.

**Fix.** Trimming waits for every consumer.

**Cost.** A consumer that really has expired holds the log for its `hold_seconds`, within the log's size limit, until it is removed.

**Not covered.** A list of consumers judges each by the lister's token, so the operator may be shown `expired` for one that its own reader can still use.

**Test.** `TestReview/holds`.
