# An encrypted store corrupts itself after a kill

**Found by** a model testing the tablet library.

**How it showed.** With a key, a kill and then a query that was open during a checkpoint lost 198 of 450 queued edits, and `Sync` returned nil.

**Cause.** The SQLite library turns its checksums on when it reads the main file's header. With the key in a pragma, that read is answered as empty. After a kill the first page comes from the log, so checksums stayed off, and a checkpoint that a reader held back wrote pages without them. The rebuild then dropped those sound pages.

**Fix.** The key is a parameter of the file's name, so the header is read. `Open` also empties the log before there is any reader. For stores that 0.3.0 has harmed, a rebuild accepts an encrypted page with a wrong checksum if it begins as a b-tree or overflow page does: Adiantum turns any damage into 4,096 random bytes, which pass about once in a million times.

**Cost.** A checkpoint at each `Open` after a kill. In an encrypted store, a rebuild's test of a page is weaker than its checksum. Edits that 0.3.0's own rebuild has dropped are gone.

**Test.** `TestEditsSurviveKeysKillsAndReaders`, and `TestSoundPagesWithWrongChecksumsAreKept` on a store that 0.3.0 harmed. Both fail on 0.3.0.
