# Placing replicas and leaders

**Problem.** With more nodes than copies, replicas must follow load and zones, and a move must survive the failure of whoever started it.

**Who moves a replica.** One controller that adds, then removes, can be paused between the two and wake with a stale plan. Instead the meta leader only writes a target, and each shard's leader makes Raft's members agree with it, from the present state alone. The controller variant was not built.

**What counts as load.** A shard weighs 1, plus its share of the bytes applied, scaled so that load is at most two thirds of the total. Counting alone leaves a storm shard's leader with its usual 13 shards of 66 on five nodes; with weights it keeps at most 2, and on twenty nodes the storm's holders keep at most 5 other replicas against a mean of 16 (`plan_test.go`).
Load alone would let an idle cluster pile everything on one node. A move must gain a quarter of a node's measured load, which 20% noise never reached in 100 rounds.
Reads were at first assumed to follow writes, which `first-sync` shows to be false: it serves 150 bytes for each one written. Bytes served by any replica now count at an eighth of bytes applied.
The eighth is an estimate from CPU per reconnect with and without uploads; no other weight was tried. Bytes ignore a machine's speed, which [cost the 60 s window](scale.md), so leaders now also [follow CPU](slow-machine.md).

**A wrong guess.** The first drain check only counted live nodes against a majority. A property test found it accepting a drain that could never finish: four nodes, three copies, and the only spare one down. The check now plays the planner's moves on a copy; 20,000 random histories pass.

**Another.** `node replace` was first "add, then drain". Running the runbook on four nodes showed it refused: the fifth node had raised the copies to five. With two dead nodes it could also have stood in for the wrong one. Now the old node starts draining in the change that activates the new one.

**Cost.** A round that moves nothing takes 0.14 ms for 5 nodes and 66 shards, 2 ms for 50 nodes, and 104 ms for 200 nodes and 1,026 shards (`BenchmarkPlan`), every two seconds on one node. With empty shards, a sixth node had its 55 replicas 2 s after joining, and draining 55 took 1.7 s.
With data (five nodes on one busy machine, 1.5M records of 400 random bytes and as many again being imported, two nodes destroyed): replacing one took 10.8 s, and rebuilding the other 10.1 s. Adding a sixth took 6.1 s and a drain 2.7 s. With the three original nodes then killed, all 3M records were there. One run.
