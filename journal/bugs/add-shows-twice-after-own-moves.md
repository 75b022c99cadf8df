# After a restore, a shared tablet showed an add twice

**Found by** a model that played random stories on real stores.

**How it showed.** Ana moved a record east and then south, and Ben added to it there. The office moved it back east. After a restore Ana synced, and the add showed twice until Ben did. The server was right.

**Cause.** When a move is lost, its record's arrival is rebuilt from the row in its target, less the later adds in that region. The record had left and come back since, with an add that was made elsewhere.

**Fix.** If the store itself has moved the record on, the row there is ignored. The arrival is then filled from the restored copy, as when the record has not come back.

**Cost.** None. If others took the record away and brought it back, the store cannot tell, and the row is still used.

**Test.** `TestAddShowsOnceWhenARestoreLosesTwoMovesOfARecordThatCameBack`.
