# Load alone can cause an election

**Open.** **Found by** the project's runs [on separate machines](../scale.md#for-030) and [under a long overload](../overload.md#a-long-overload).

**Cause, as far as it is known.** A peer that sends nothing for 0.7 s counts as gone. Each past case was beside heavy steal, a compiler on the same core, or a large trim. A process that gets no CPU cannot be told from a paused one, and a longer limit would delay every real failover.

**Attempt.** It did not repeat on a quiet machine. 6,000 tablets with edits arrived in 4 s at five servers that shared one core, a backlog of 32 s (`sim run scenarios/shift-change.toml --scale 0.05 --window 4s --server-cpus 1 --no-faults`). In three runs no node logged a silent peer.
The count of elections was not read, and no large trim was tried. Nothing was changed.

**A trim did not show it either.** Three nodes of 512 MiB with eight shards took 290,500 records of 400 bytes in 400 regions, and then `trim 0s`, which ran for 14 s. In that one run, on a busy machine, no node logged anything about a peer during the trim. The count of elections was again not read.

**One cause is fixed.** A write to a table that thousands followed live made all their goroutines ready at once, ahead of Raft's. [A few senders](../live.md) now do that work.
`TestWritesToALiveCrowdCauseNoElection` has 15,000 readers on three nodes that share a core. It had 22 elections before, and has none. No test shows a flood or a trim causing one.

**Another is narrowed.** A peer that has said that its requests queue for a core may be silent for 1.8 s. That takes a second to become known, so it does not cover a flood's start.
Ten servers that shared two cores of a busy machine still had 46 elections for about 32 lost leaders, in `worst-minute` at scale 0.025 in 30 s.
