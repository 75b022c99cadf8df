# A point that was moved in an exported map was ignored

**Found by** a model testing import and export in release 0.3.0.

**How it showed.** A point that `--lat` and `--lon` had made was moved in the file. The import said "unchanged", with status 0.

**Cause.** A geometry marked `_derived_geometry` was dropped without a look.

**Fix.** The mark holds the geometry as it was exported. A feature is rejected if its geometry is neither that nor what its fields say, to six decimals. An export of 0.3.0 has only `true` there, so its geometry must be what its fields say.

**Cost.** About 60 bytes for each such feature. See also `swapped-point-ignored` and `edited-export-leaves-place-stale`.

**Test.** `TestAPointThatIsMovedInAnExportIsNotIgnored`.
