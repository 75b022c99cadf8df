# The end of a pause could drop an update

Never released. A live reply that was [paused](../holding.md) kept its updates queued, and marked the queue as not due, so that the senders would leave it alone. A goroutine marked it due again once trust was back.
If a round of the reply's own or an amendment took the queue first, it was thrown away unsent. The tablet then lacked that change until the table's next one, whose digest did not match and had it repaired.

An independent run on starved servers counted two digest repairs and one tablet that ended behind. Its records were lost, so that this was their cause is by reading.
A queue with updates is now always due when it is taken: `TestUpdatesThatAPauseHasKeptBackGoBeforeTheRoundThatEndsIt`.
