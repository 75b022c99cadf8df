# The simulator: checking every tablet without keeping its records

**Problem.** A run has up to 1.2 million tablets on up to 1,000 machines. Only a sample can keep records, the machines share no channel,
and their records must stay small. Yet a lost or doubled edit on any tablet has to fail the run.

**Options for the check.**

- Compare tablets with each other: the same group version must have the same digest everywhere. That misses a write that the server lost for everybody. Not built.
- Compare the sample with the cluster's final state. That misses a stale or mixed answer, and 99% of the tablets. Not built.
- Replay the workload in the order that the receipts give, and compute each reported group's digest and version. This needs a position of its own for
  every upload, which the server now gives. It was chosen. The merge of 2,400 tablets and 1.2M records took 1.7 CPU-s.

A doubled put leaves the same records, so digests alone cannot see it. Counting each group's versions against the uploads that changed it does.
The tests plant 12 errors in a plain server's answers and 12 in a tablet's commits, and each is caught.

**Records.** A copy keeps 32 bits of the sum of its groups' digests, and groups are stored as columns of differences. `storm-region` at scale 0.02 in 12 parts
left 557 kB, or 232 bytes a tablet. `shift-change` at scale 1 left 24 MB.

**Keeping machines in step.** A tablet's last sync must see two regions at the same minute of the history, and other machines write them. Deriving its cursors
from counts would avoid that, but is wrong as soon as the server regroups, and gives a SQLite copy nothing. So all parts meet twice at each such minute,
through a counter in the cluster under test. The cost is one stop per distinct minute: 242 stops took 34 s in one process at scale 0.1, and 81 s in 12 parts at 0.02,
both on a machine with a load average above 50. A scenario whose `offline_h` spans days within retention has thousands of stops, and prepares slowly.

**600 parts.** At first every part polled the counter that every part added to. A read of a record goes through its group's whole log, which here grows to 290,000 entries, and it took 80% of the servers' CPU.
In a rehearsal at scale 0.05 on two machines, a stop slowed from 1.8 to 3.5 s, and the run was ended. Now one part reads the arrivals, and ends each meeting in another table. A stop then took 1.3 s throughout, in a rehearsal on nine machines, and 1.4 s on 600.

**Where preparation's time goes.** At scale 1 on five servers, of 750 s: loading 264, showing the needs 37, the trim after the advice 102, full copies 31, the 242 stops 245, the last eight hours of history 35, and the restart 30. At scale 10 on fifty it took 1,345 s.
The servers are saturated for the first 400 s, and a seventh busy during the stops, which wait for a chain of commits. It was not made shorter.
A saved preparation would not fit beside a running store on 24 GB disks, and a SQLite copy has to be made on the machine that plays it. What was built is `--loaders`: the first half leaves nothing on a part's machine, so a few parts can do it while the others start.

**The simulator's own cost.** `shift-change` at scale 0.1 took 14.7 CPU-ms a reconnect (load average 75), of which the shaper was about a quarter and collection a seventh.
With segments that grow during a burst, and fewer collections, two runs at 0.02 took 10.0 and 10.7. The scales differ, so that is no exact comparison.
A tablet in a process of its own took 54.

**Found on the way.** A server crashed when a group was split during its fold. The run that found it had no wrong answer, so a server that ends by itself counts as a violation.
