# A reused id's revision fell

**Found by** a model testing release 0.3.0.

**How it showed.** A record moved to a busier shard, was deleted, and was created again where it began. A mirror that goes by `revision` dropped the new record.

**Cause.** Only an arrival raised a shard's position. Dropping a dead redirect did not.

**Fix.** The shard where a trail ends gives its position, and the one that drops the redirect goes past it, for a create, an arrival and the sweep alike.

**Not covered.** A record that is created in a region which the id's last record never passed through needs [another fix](id-reused-elsewhere-revision-falls.md).

**Test.** `TestARedirectLeadsToItsOwnRecord`.
