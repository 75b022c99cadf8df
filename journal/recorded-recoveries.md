# Recoveries and restores under a recorded load

An independent tester's load and checker were played unchanged: six nodes, eight tablets, clerks and reviewers, on four busy cores. Before each `recover`, one or two survivors were down for some seconds, so that moves were torn.

**16 of 46 recoveries held, and 4 of 6 runs with two restores each.** No run was found to lose or double saved work. These are all the runs, with the letters of their violations.

| Build | Plan | Runs |
|---|---|---|
| Before | Two restores | Hku, held, held |
| Before | `recover` | PHk, held, Pw, Hk, held, D, held, P, RH, held, held, Pw, held, RH, Pw, RH, RH |
| With the fix of R | `recover`, with trims | PHw, PDw, Pw, P, PHkw, held |
| With the fix of R | Two restores | held, Hn |
| With the fix of R | `recover` | P, PDwn, Pkw, P, held, held, held, held, Pkn, Pw, held, held |
| With reviews named | `recover`, with trims | held, RH, k |
| With reviews named | Two restores | held |
| With reviews named | `recover` | Pw, held, held, Pw, Pw, PH, n, P |

| | Violation | Cause |
|---|---|---|
| P | An edit is parked, and there is no clone | [Open](bugs/recover-parks-unanswered-edit.md) |
| R | `recover` refuses, so the run ends early | At first [a recycled id](bugs/recover-confuses-recycled-id.md). The last was right: [a trimmed review](bugs/recover-loses-trimmed-review.md) |
| D | A tablet shows an append twice for a moment | Twice [an edit that a mended record holds](bugs/mended-edit-shows-twice-mid-sync.md). Two before the recovery were not traced |
| H | A waiting edit does not show on a record that has just moved | It needs no restore. Of three that were traced, two were a waiting move that hid its target's edits, and one showed on the record's other copy |

The checker is older than mending, and these are its own faults, as far as they were traced.

| | It says | But |
|---|---|---|
| k | A record is lost, or a region is not of one moment | A move that was half done ended while it read the first state, table by table. A copy that allows for that leaves two. In those, a tablet had asked for the delete, which presumably lay in the part of the feed that it never read |
| w | A call applies in part | The moved record held the other part. A copy that allows for that leaves three runs, all with an id that is often deleted, which were not traced |
| n | A row is stale after a sync | In the one that was traced, its need had been dropped |
| u | An add does not show | The commit, with its conflict, was in the lost cluster's last second |

[Reviews in several regions](bugs/recover-loses-trimmed-review.md) had runs of their own.

## Again, with the later fixes

On a crowded machine, **2 of 11 recoveries held, and 1 of 3 runs with two restores.**

| Plan | Runs |
|---|---|
| `recover` | P, P, H, held, PHw, held, H, Pw |
| `recover`, with trims | R, PH, PH |
| Two restores | n, held, Hu |

R was the right refusal for a trimmed review. That run also called two records doubled in the lost cluster's last seconds, presumably since its feed was not read to the end. In the n, the need had been dropped. Of the first w, one call was traced: its other part was in a moved record that its author had then deleted. The other w, the u and the H were not traced.
