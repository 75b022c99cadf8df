# Tablets were told that a file was lost, while status showed nothing

**Found by** a model testing this release's fixes.

**How it showed.** Both copies of a file were gone, or both copies of a 0.3.0 file had wrong bytes. A fetch got `not_uploaded`, and `status` had no warning until the hourly pass.

**Cause.** Only a reader that met a bad block had the file checked and marked. Neither of these got that far.

**Fix.** `explainFailure` starts that check whenever it tells a reader that a file is gone which the catalog does not yet count as lost.

**Cost.** One check in the background for such a file.

**Test.** `TestAFileThatAReaderIsToldIsLostShowsInStatus` also passes without the fix, for a reason that has not been found, so it does not guard it. The script that first showed the bug passes with the fix.
