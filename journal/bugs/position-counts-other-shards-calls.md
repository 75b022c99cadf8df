# A region's positions count the calls of other shards

**Open.** `internal/lab/openbugs/testdata/position-counts-other-shards-calls` shows it. Release 0.3.0 passes that script.

**Found by** the model that added [the floor](id-reused-elsewhere-revision-falls.md). It was first written into P8's bound, which now reads as in 0.3.0 again.

**How it shows.** A token for north alone creates a record. South, in another shard, takes 130 writes and a delete. North's next new record has a position 131 higher.

**Cause.** An upload with a delete raises the floor to its shard's position, and an upload that may create commits above the floor.

**What a reader learns.** It sees its shard's position in receipts, sync replies and the feed. When that jumps, at anyone's create in its shard, it learns the highest position at which any shard has answered an upload with a delete. So it can tell
- that some shard which was ahead has had such an upload since the last create, even one that changed nothing. A token that may write can create at will, and so time those;
- over time, about how many calls a second the busiest shard with deletes takes. Shards that also create carry each other's counts on, so it is the longest such chain, and at most the cluster's total.

It learns no shard, region, type, id, writer or value, nor how many records were deleted. A cluster with one other busy region gives that region's rate away, as a shared shard does.
In 0.3.0 a shard took on another's position only when a record moved in from there.

**Why no counter can avoid it.** A mirror of two regions needs the create in one to outrank the delete in the other. Every reader of the first sees the same number, so that depends either on the other shard's count or on something that both know, which is the time.

| Tried or weighed | Outcome |
|---|---|
| A create commits above both the floor and the clock, in microseconds | Tried. The script passes, since the floor is then hidden behind the clock. But it is hidden only while no leader's clock has been ahead: positions never fall, so one jump forward brings the leak back for as long as the jump was, and one past the year 2255 takes every revision beyond what a JSON reader's doubles hold. Every position in every sync takes eight bytes, for good. It was taken out before any run with old tablets or under faults |
| A floor for each id | It tells any writer that a given id has been deleted in a table that it may not read, which is worse |
| A floor for each hash bucket, or one that rises in coarse steps | Every bucket, or the count of steps, still follows the other shards |
| Revisions apart from positions, shown only to tokens that read everything | A second number in every log entry, and a mirror of some regions would drop records again |
| No floor | Mirrors that follow 0.3.0's manual silently drop records, which is worse than this |
