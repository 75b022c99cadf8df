# A mended row loads with its values swapped

**Found by** a model testing import and export.

**How it showed.** A bad row of a joined file with another order of columns stood under the first file's header in the rejects file.

**Cause.** Only good rows were put in the first header's order.

**Fix.** Such a row is written under its own header, followed by the first one again.

**Cost.** Two more lines for each such row.

**Test.** `TestARejectedRowOfAJoinedFileKeepsItsHeader`. It fails without the fix.
