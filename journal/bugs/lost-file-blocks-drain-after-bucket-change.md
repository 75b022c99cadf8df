# After a change of bucket, one lost file kept `status --wait` and `node drain` from ending

**Found by** a model testing this release's fixes. The bringing over of objects brought it in.

**How it showed.** One object was missing for good. Once the old bucket's keys were revoked it went from lost to "short of copies", and neither command ended. A bucket that died outright did the same with every file that no backup had.

**Cause.** Any failure of a former bucket counted as a repair that was due, and nothing could end that.

**Fix.** A file that the catalog has as lost stays lost. The others that only a failing former bucket has are counted apart, and `status` names that bucket. They concern no node, so `node add` and `node drain` do not wait for them. `status --wait` does, since its end tells the operator that the old bucket may go.
`grouplog files --abandon-bucket ENDPOINT/NAME` ends that wait: it drops the bucket's keys from the settings, and its files count as lost. Naming the bucket again undoes it.

**Cost.** One more option.

**Tests.** `TestALostFileStaysLostWhenItsFormerBucketIsClosed` and `TestAFormerBucketIsAwaitedUntilItIsGivenUp`, which fail without the fix.
