# After a freeze, `changes` leaves out the office's tables

**Found by** an independent tester (a model).

**How it showed.** A screen went on showing a cancelled order as open.

**Cause.** For "anything may have changed" the host named only the app's own needs.

**Fix.** It also names the office's, and the tables with an edit or a problem.

**Cost.** Three more reads at each hand-over.

**Test.** `sdk/conformance/cases/browser/thawed-offline.jsonl`.

**A second fix.** A table that had stopped being any of those during the freeze was not named, nor were the further ones while the store was suspended. A tab now carries every table that its watches have known to the next host. `thawed-dropped-need.jsonl` shows it.
