# Some stories with restores disagree with the model

**Found by** the random stories. None loses a value, and all but the last take two restores.

| Seed | Story | What happens |
|---|---|---|
| 2071 | `clone-parks-retry` | A copy of the store parks a retry that the other copy never had |
| 8066901 | `clone-parks-fresh-add` | The original parks an add that it made after the copy |
| 8068485 | `put-conflicts-after-second-restore` | A put expects what its record had in the first restored cluster |
| 8069094 | `create-merges-after-second-restore` | A create behind a delete that found nothing merges with the record that the next restore brings back |
| 34494 | `put-overwrites-own-sum-silently` | A put replaces a sum of its own tablet with no conflict, where the model wants one |

**Fix.** The last three now agree with the model, since their records have moved or been deleted, and such calls are [parked](../park-after-restore.md). The first two only park. The manual now allows the first, since the receipt that would tell is gone, and the second comes under `needless-problems`.
