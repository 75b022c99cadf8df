# Parallel requests missed another transaction's work

An independent tester (a model) found both within an hour of the change, before any release.

- A function caught `unique_violation` and then updated the row. The application had inserted it after the request's snapshot, so the update found nothing, and the request counted as applied without its work.
- With `SKIP LOCKED`, one request skipped the row that another held and committed first. No serial order gives that, and a replay swapped their results.

**Cause.** A request's `SERIALIZABLE` transaction is checked only against others of that level, and only for what it has read. An error that it catches, or a row that it skips, tells it of work that it cannot see.

**Fix.** Functions that may do either run alone. That list is made by reading their source, and was wrong once, and a lock that the application shares on an unchanged row cannot be seen there at all.
So `connections` is 1 unless the operator raises it. The other choice was 4, with a step in the upgrade: whoever missed that step would have got wrong answers in silence.
