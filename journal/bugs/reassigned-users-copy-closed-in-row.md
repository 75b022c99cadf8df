# A reassigned user's copy of a photo in a row opened to nobody

**Found by** an independent tester (a model). Release 0.5.0 has it too.

**How it showed.** Offline, Ben copied a photo to a second order, and was reassigned with that. The office could open the original, and not the copy.

**Cause.** [A copy from a lost table](../reassigned-copies.md) is judged by its writer's former scopes. A row's writer is the connector, which has lost none.

**Fix.** The authors of the requests that have named the file without a right are tried too, and the original is settled if nobody has fetched it yet. It still opens only to a token that reads the lost table.

**Cost.** A refused download from a row looks for those requests once more.

**Test.** `TestARequestsCopyFromALostTableOpensOnlyToThoseWhoReadThat`.
