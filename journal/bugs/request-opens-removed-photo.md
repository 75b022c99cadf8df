# A request opened a photo that had been removed from its row

**Found by** an independent tester (a model), by reading the fix of [resent-request-closes-rows-photos](resent-request-closes-rows-photos.md).

**How it showed.** A photo was removed, and its order went to Ben's district. He put its hash into the field, and could download it.

**Cause.** The row's record in the old region vouched for the file, however long ago it had named it.

**Fix.** A request that names a file without a right, when the row's records have dropped it and none has it, counts as a second column. No record then vouches for the file to that author.

| Rejected | Why |
|---|---|
| Only a record that still names the file vouches | One that has left with its row does not |
| Tell a removal from a departure | One transaction can do both |

**Cost.** Such a request asks the shards of the row's records, if others have named its file. If it comes while the row is unpublished, the file stays closed where its author reads until he uploads it.

**Left** for a later release: [a file that no record has had](refused-request-vouches-for-file.md).

**Test.** `TestARequestOpensNoFileThatHasBeenRemovedFromItsRow`.
