# A live tablet showed its append twice on a record that had come back

**Found by** a model that checked a record of tablets' reads under load, with 186 moves.

**How it showed.** Twice in 1,355 reads an append showed twice, for under a second. Once an own append was missing for 0.3 s.
The run ended in a `recover`, but all three came before the loss. The server applied each append once.

**Cause.** The edit had followed its record and been saved there. Until that region's table came, it was laid on the row in its first region, whatever that row's position. But the record had come back with the edit in it.

**Fix.** A record's positions rise with each move, so a row holds a saved edit exactly if its group has reached the receipt's position, in any region. The exception for a row that stands in is gone.

**Tried.** 48 stories with one held or cut sync showed nothing. It takes two cuts, so that the second region's table never comes.

**Not explained.** The read that lacked an append. The fixes of [`waiting-moves-misshown`](waiting-moves-misshown.md) end several ways to that.

**Cost.** None.

**Test.** The story `append-shows-once-on-returned-record`.
