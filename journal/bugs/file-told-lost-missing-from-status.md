# Tablets were told that a file was lost, while status showed nothing

**Found by** a model testing this release's fixes.

**How it showed.** Both copies of a file were gone, or both copies of a 0.3.0 file had wrong bytes. A fetch got `not_uploaded`, and `status` had no warning until the hourly pass.

**Cause.** Only a reader that met a bad block had the file checked and marked. Neither of these got that far.

**Fix.** `explainFailure` starts that check whenever it tells a reader that a file is gone which the catalog does not yet count as lost.

**Cost.** One check in the background for such a file.

**Test.** `TestAFileThatAReaderIsToldIsLostShowsInStatus`. The repair pass that follows a start finds such a loss by itself, so the test first loses another file in the same shard, and waits until status counts that one. `TestAFileThatAReaderIsToldIsLostShowsInStatusOfThreeNodes` covers a remote holder and leader. It sleeps for 8 s instead, since with the marker three nodes pass without the fix. The test builds its nodes from the source as it runs, so the fix has to stay out for the whole run to see it fail.
