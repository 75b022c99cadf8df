# Reviews reordered the edits of a record that had moved away and back

**Found by** an independent tester (a model).

**How it showed.** An order went south, got `onsite`, came back and got `done`. After a restore all four calls were listed, from escrow or by an erase. The office took the north's list first, and the order ended as `onsite`.

**Cause, fix, cost and test** are those of [erase-review-spends-delete-before-move](erase-review-spends-delete-before-move.md): `done` waits for the move back.
