# The worst minute at full scale

## The first run's question

`worst-minute` has only been played at a fiftieth of its rate, where no queue forms. Its scale 1 needs 130 GB of disk and about 70 busy cores, so one machine cannot answer these:

1. With four of ten servers dead, does the peak of 2,400 reconnects a second outrun the other 24 cores, and by how much?
2. Where does the CPU go when each node holds half of the shards, reads are cold, and the stores flush and compact?
3. Is scale 1 prepared within ten minutes, and do the simulator's machines keep up?

The smallest cluster for that is the target's ten servers, twelve tablet machines and three network machines, all of four cores. The build has no speed work in it, and the servers are profiled.
