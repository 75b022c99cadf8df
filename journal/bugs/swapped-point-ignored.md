# A point that is moved to its swapped coordinates is still ignored

**Open.** Found by a model testing this release's fixes. No fix has been tried; this is its report.

**Kind.** An edit is dropped with status 0. Minor: what is left of `import-ignores-point-moved-in-export`.

**Promise.** docs/import.md: "Importing rejects a feature whose point was made so and has been moved, unless those two fields have been changed likewise."

**Trigger.** A record has lat and lon the wrong way round. The clerk swaps the point's coordinates in the exported GeoJSON. **Got** `1 unchanged`. **Expected** a rejected row, as for any other move (CONTROL=1).

**Cause.** `hasPositions` (`internal/bulk/importer/derived.go:54`) accepts the two numbers in any fields, in any order.

**Repeats.** Always.

**Fix.** Put the two fields' names in the mark. Or, if the geometry differs from the mark, require that the mark's own numbers are no longer both among the fields.
