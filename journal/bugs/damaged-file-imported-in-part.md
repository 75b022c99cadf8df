# A damaged file was imported up to the damage

**Found by** a developer (a model), who read the manual against the rule that a file is read whole or not at all.

**How it showed.** A gzip file with a wrong checksum had all its 30,000 rows written before the import failed. A cut archive, a broken JSON array and a joined file were written in part.

**Cause.** Only workbooks were checked before the first write.

**Fix.** Every file is first cut into rows to its end. A stream is copied to a nameless temporary file meanwhile.

**Cost.** The file is read twice, and nothing is sent until a pipe has closed. A pipe's input needs room in the temporary folder.

**Test.** `TestNothingIsWrittenOfAFileThatCannotBeReadToItsEnd`.
