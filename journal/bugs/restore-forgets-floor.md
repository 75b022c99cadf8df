# After a restore, a reused id's revision fell again

**Found by** a model testing recent fixes.

**How it showed.** An order was deleted in a busy shard, at revision 32. After a backup and a restore its id was used in a quiet shard, at revision 1, and a new reader with one row for each id dropped the order.

**Cause.** [The floor](id-reused-elsewhere-revision-falls.md) is no setting, so a backup lacks it. The restored cluster started it at 0, while the shards kept their logs and positions.

**Fix.** A node answers each shard that it loads with the highest revision that the shard has reserved, or else its position, and the highest is the new cluster's floor. It is proposed before the first settings, so the cluster never serves without it.

**Rejected.** Saving the floor in the backup, which would not cover the backups of earlier releases.

**Cost.** One more entry in the meta shard when a restored cluster is founded.

**Test.** `TestARecordOutranksADeleteFromBeforeTheRestore`.
