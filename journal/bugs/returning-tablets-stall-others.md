# On small nodes, returning tablets hold up the others

**Open.** **Found by** the project's run of `return-after-21-days` at scale 0.1, with 350 MiB a node, on six saturated cores of a busy machine. Ordinary tablets waited 10 to 13 s.

**Attempt.** A smaller run on a quiet machine: `--scale 0.03 --window 180s --server-memory 350MiB --drop-page-cache 1s`, with the servers on two cores. In three runs ordinary tablets waited 0.29 to 0.34 s on the servers at p99, and the largest node took 278 to 303 MB.
But the slowest tablet on a good link took 6.3 to 6.5 s, against 0.9 s at p99, and that was not traced. The first setting was not played again, and nothing was changed.

**Attempt at a short script.** `--scale 0.01 --window 15s --server-memory 350MiB --drop-page-cache 1s --no-faults`, on eight cores that other work shared, had written only 61 of the history's 263 stops after 101 s. It could not have reached the window in three minutes and was stopped, so it says nothing about the bug.

**Test.** None shows it.
