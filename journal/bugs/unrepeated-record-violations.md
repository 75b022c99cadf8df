# Three violations that the last check of the record saw once each

**Open.** **Found by** a model that recorded clients' requests under faults, in 14 runs of 100 s on ed5ff54 and ed74e7e. Ten runs held, with 4.4 million checks.

| Run | What it showed |
|---|---|
| Plain faults, `Live` | A put kept two fields that the app had just read and left out, and reported `overwrote` against the tablet's own values. The record had many failing puts and deletes queued. If the view changed between `Get` and `Apply` that is allowed, but this is unproven |
| Restores, a cloned shared tablet | An append showed twice for 3.6 s during a second restore. The server has it once |
| An upgrade from 0.3.0, `Live` | A record that had moved away and back showed as synced without two waiting edits, which applied half a second later. It resembles [a shared tablet's bug](waiting-add-not-shown-after-move.md), but the tablet had one user |

Two more violations during upgrades look like the behaviour of the 0.3.0 nodes and tablets in those runs, which was not confirmed: an atomic upload that did not fail on the delete of an absent record, and a call that was handed in as three entries.

**Attempts.** An earlier story of a clone's doubled append passes, and so does a sweep of cut syncs with one move. No cause is known, nor whether earlier code has them. Nothing was changed.

**Test.** None shows them.
