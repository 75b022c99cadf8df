# After two restores, a store that had never been copied parked an edit

**Found by** a model that played random stories on real stores.

**How it showed.** Monday's backup was restored, and refused an upload that the tablet offered again, since its token had lost the region. Then Tuesday's was restored, which held that upload. The tablet's next edit was parked with `sequence_reused`.

**Cause.** An upload that is refused whole is taken out of its chain, as one that never used its number. This one had, in another history, so its successor named the wrong predecessor, as a copy of the store would.

**Fix.** An upload that was numbered before the epoch began stays in its chain. Where the cluster lacks it, its successor learns so, as for any predecessor that a restore has lost.

**Cost.** One more round trip after such a refusal. For the refused edit itself, see [refused-edit-held-by-next-backup](refused-edit-held-by-next-backup.md).

**Test.** `TestEditAfterAnUploadThatOneOfTwoRestoresRefusedIsSaved`.
