# An edit behind a parked move reached another record with its id

**Found by** the random stories (seed 8047028).

**How it showed.** A store was copied with a move in its queue. One copy saved it, deleted the record, made another and moved that on. The other copy's add followed the new record.

**Cause.** An edit behind a move learns its record's position from the move's receipt, and a parked move gets none. The server checks no edit that names no position.

**Fix.** Parking a move gives the edits behind it the position at which its author saw the record, before which that cannot have arrived.

**Cost.** A needless `deleted` if an earlier record with the id had ended in the target at a higher position.

**Test.** The story `edit-behind-parked-move-meets-stranger`.

## The second fix

That position tells only of ids that have ended in the target. In seed 9201921 the record was deleted in the source, and its successor moved in. In 9112235 one moved in under the id of a parked create.

So the calls behind a parked move or create are now parked too, as those behind a parked `IfNew` were. The first fix still serves a move that damage has parked.

**Cost.** If a store is restored with a create or a move that the other copy may have sent, the edits of that record before its first sync have to be made again.

**Tests.** The stories `add-behind-parked-move-meets-stranger` and `put-behind-parked-create-meets-stranger`.
