# names-change-their-meaning

- **Found by:** An independent tester (a model). The connector's author had reported the first two.
- **How it showed:** Records drifted under "0 s behind" after a new `search_path`, an update of a table that an "immutable" function reads, or a filter on the publication. After an enum's label was renamed, requests wrote the wrong label or were all refused, and a function that spelled it took every record off the tablets. A `resync` published a new column that had taken a renamed one's name, and failed after a plain rename.
- **Cause:** Each changes what a name stands for, and touches no published table. `resync` dropped what the connector knew of the names.
- **Fix:** A new session is asked for its `search_path` whenever settings or schemas change, and the fingerprints cover what it shows, and enums' labels. A type waits for [a function that reads a table](../postgres-schema.md#a-function-that-reads-a-table), a narrowed publication or a lost label. `resync` keeps the names unless the database comes from a dump.
- **Cost:** One short connection after such a change. A request with a malformed value takes two calls. Neither was measured.
- **Test:** `TestAChangedSearchPathIsHeeded`, `TestATableThatTheSearchPathHidesWaits`, `TestAFunctionThatReadsATableMakesItsTypeWait`, `TestANarrowedPublicationMakesTypesWait`, `TestRequestsHeedAnEnumsLabels`, `TestATypeWaitsAloneAndSaysWhyUntilItsTroubleEnds`, `TestAResyncKeepsWhatNamesStandFor`.
