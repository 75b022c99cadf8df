# An edit of a new record whose create had failed landed on the old record

**Found by** a model that played random stories on real stores.

**How it showed.** Offline, a tablet deleted a record, put a new one with its id, and added to that. The office had moved and changed the old one. The delete and the put failed, and the add followed the redirect and applied to the old record.

**Cause.** After a failed delete, the put becomes a patch of the old record, and it then stopped being a premise. So its failure blocked nothing.

**Fix.** It stays a premise. The server cannot see that in a patch, so the later calls to its record wait for its receipt (`device/claims.go`). So do those behind a move that has become a patch.

**Cost.** One more round trip in those two cases.

**Test.** `TestEditOfAFailedCreateSparesTheOldRecordThatHasMoved`, and `...ThatHasStayed` for calls that fail through other records.
