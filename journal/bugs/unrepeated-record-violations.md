# Three violations that the last check of the record saw once each

**Found by** a model that recorded clients' requests under faults, in 14 runs of 100 s on ed5ff54 and ed74e7e. Ten runs held, with 4.4 million checks.

| Run | What it showed |
|---|---|
| Plain faults, `Live` | A put kept two fields that the app had just read and left out, and reported `overwrote` against the tablet's own values. The record had many failing puts and deletes queued. If the view changed between `Get` and `Apply` that is allowed, but this is unproven |
| Restores, a cloned shared tablet | An append showed twice for 3.6 s during a second restore. The server has it once |
| An upgrade from 0.3.0, `Live` | A record that had moved away and back showed as synced without two waiting edits, which applied half a second later. It resembles [a shared tablet's bug](waiting-add-not-shown-after-move.md), but the tablet had one user |

Two more violations during upgrades look like the behaviour of the 0.3.0 nodes and tablets in those runs, which was not confirmed: an atomic upload that did not fail on the delete of an absent record, and a call that was handed in as three entries.

**Causes.** A later search with random stories found a bug with the signature of each row, [all in the overlay](overlay-guessed-what-a-download-held.md): a record that `Apply` took for absent between two groups' commits; an add that followed its record on a clone; and edits that were laid only in the region that they were queued for.
The three runs' records were not kept, so the match is by signature and not proven. The code that could have caused them has been replaced.

**Tests.** The scripts of those three bugs in `internal/lab/stories/testdata`, and the random stories beside them.
