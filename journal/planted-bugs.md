# Planted bugs that were caught by luck

After [a planted gap went unnoticed](bugs/verify-missed-gap.md), every planted bug was read for what its test leaves to chance. The 14 wide ones were then played all at once on five cores, three times.
"A move that leaves its record behind" was missed all three times, and four others were caught by a single breach in the last round.

| Left to chance | Seen in | Remedy |
|---|---|---|
| Any breach ended the faults, and cut the deadline to 5 s. If a device then did not finish, the model never ran | The move above. A skipped barrier may first show as `cursor_ahead` | Only the promise that is sought cuts a run short (`Options.Sought`) |
| Rounds last a fixed time: about 3,100 uploads with two runs at a time, and 400 to 500 overloaded | A new record below a delete: 42 breaches, or 1. An id never freed: 29, or 1 | Rounds repeat until nearly a quiet machine's uploads are done |
| Too few of a rare event were asked for | A call let past: 5 breaches in 6 chances. A refused call applied twice: 5 in 8 | 7 and 12 chances in place of 4, and 3 in place of 1 for the others |
| A restored point with new bases needs no entries | Entries blanked: 12 breaches, and by the code none at such a point | That run renews no base: 88 to 126 breaches |
| The patch made nodes overflow their stacks, in a race with the first repeated write | An idempotency key ignored | The patch gives each request a writer of its own |
| Everyone had 30 s to finish, or the model did not run | 2 of 60 overloaded runs, with the remedies above. In the one that was traced, the fitters' last sync took 23 s, and the office's list was empty afterwards | 3 minutes, unless not finishing is the bug. Runs of a sound server keep their deadline |

Playing a missed bug again would have been simpler, but would also pass a checker that had become half blind.
Whether a power loss takes an acknowledged write, or a partition meets a stale read, is still chance. Those runs get up to eight rounds, or a reader for each node.

## Narrower rules

**A parcel that a live mover no longer finds** was excused if a read agreed. Now somebody else must have moved it, or one of the mover's edits of it must have failed, since its last complete sync.
That happens too seldom to show a false alarm, so a trial build looked for every shown parcel again after each pause. The rule explained over 1,000 such absences in 26 runs.

**`out_of_turn`** was believed of any call that named a dependency or was behind. Now the edit that it names must have failed, or have no receipt, or one that may have been released. If every attempt named a failed edit, the call must be sent back.
A call that is behind needs a move that has brought its record, or one of that id which is under way. Such calls are rare under faults, at up to four in a run, so `TestOutOfTurnNeedsAReason` has the cases.

**Edits over a live connection** were played, but no test required it. `TestEditsOverALiveConnectionKeepEveryPromise` does, during faults, with three copies on five servers.
