# After a fork, tablets kept a copy that differed, and lost their edits

**Found by** a model reading the limits that the manual admitted. Release 0.3.0 has it.

**How it showed.** One machine of three came back as from a snapshot with its memory, beside a node that was behind. The two went on without writes that had been acknowledged. A tablet then synced with no error, showed two records that the server lacked, and lacked two that it had. With fewer or more new writes, the tablet got `cursor_ahead` for good, or its saved edit vanished without a problem.

**Cause.** Within an epoch, a group's version was taken to name its content, and an acknowledged upload to be there.

**Fix.** A tablet that meets a fork begins an epoch of its own, which is the cluster's plus a count of forks. It then does all that it does after a restore: it offers its retained edits and files again, and has its groups compared by digest. Each history's length has its sign:

| The cluster's group is | Sign |
|---|---|
| Behind the tablet's | `cursor_ahead` |
| At the same version | `TableStart.digest`, the sum of the needed groups' digests, differs |
| Ahead | The group comes as a snapshot, at once or as a repair. The tablet then asks whether the cluster has its last upload |
| Any | The next upload gets `predecessor_missing` for one that was sealed in this epoch |

**Rejected.**
- A new epoch for the whole cluster. Any tablet's word would then stop every reader of the feed.
- A random name for each leader's term. A restored leader goes on under the same name.
- Asking after the last upload in every sync. That takes every idle tablet to a leader.

**What has no fix,** and is among the README's limits: the office's acknowledged write is lost.
- No rule can prevent the fork. The restored node and the one that is behind hold the very bytes, in memory and on disk, that they would if the first had only been paused at the snapshot and the third had died then. In that case they are a majority with every write, and must go on. Only the third node knows better, and it is away. When it returns, [the fork is found](fork-within-one-term.md).
- A second model, which wrote none of this, looked for a way out and confirms it. What can differ between the two cases lies outside the nodes:
  - *The clock* jumps after a pause as well, and need not jump at all. To refuse after a jump would stop a majority after one pause and one crash, which are promised to cost only time, and would still miss restores.
  - *Dead connections* look the same after a partition. To refuse whenever a peer is away is to need every node.
  - *A hypervisor's generation id* does tell a restore from a pause, where there is one. Not every hypervisor has one, or changes it on every kind of restore, so it would narrow the limit and not remove it. None was at hand to test with.
    A third model looked again for 0.6.0, and found no such device on its machine either. By [Firecracker's account](https://github.com/firecracker-microvm/firecracker/pull/5694), Linux took back the event for that id in 6.9, and has a counter of generations in its VMClock device from 7.0. A node can now [read that](#the-hypervisors-counter).
  - *A client* that remembers a later write can show the fork, as tablets and [the feed's cursors](fork-goes-unseen.md) do, but only after others may have been answered.
- A lost edit waits for its tablet's next upload to the region if no sign shows it: the tablet does not need the table, the other history has overwritten the same values, or the app is killed between the snapshot and the question. The copy is right meanwhile.
- Tablets on 0.3.0 and earlier are not told.

**Cost.** Five bytes in a table's reply if some group is unchanged, and a sum over its groups. One more round trip after a snapshot has replaced a group, if the tablet has written to the region before and not in that request. Not timed. A store that has been through a restore under an earlier release may offer its edits once more without need. The store's cluster setting has two more members.

**Test.** `TestATabletThatMeetsAForkOffersItsEditsAgain` and `TestATabletFollowsARestoreAfterAFork`. Every case fails without the fix.

## The hypervisor's counter

**Fix, where there is one.** `serve --vmclock DEVICE` maps the VMClock page. Replication reads its counter of generations before every step, and the mark's checksum covers it. When it has changed, the node starts again within its process, unverified, as after a reboot. No write is then lost.

**The layout is Linux's,** with the flag in bit 8 and the counter at byte 104. Version 1.0 of the specification, UAPI.13, says bit 7 and byte 100, which overlaps the field before it.

**Tried only on a file in the device's place,** and on no hypervisor. A device that is named and counts no restores is refused at the start.

**From 0.7.0 it is on wherever `/dev/vmclock0` counts restores.** A default that failed would keep nodes from starting where the device only tells the time, or only root may read it. Those log a warning, and the shipped unit makes the device readable.

**Left.** A machine without such a device, or a node that cannot read it, as in a container. The older VMGenID device is no help: Linux hands its value to nothing but the kernel's random numbers.

**Cost.** With the flag, one load from memory in each step. A snapshot that is resumed with nothing lost also counts as a reboot, and so does the first start with or without the flag.

**Tests.** `TestAMachineThatIsRestoredWithItsMarkWaitsForWitnesses`, `TestARestoredMachineTakesNoFurtherStep` and `TestARunningNodeTakesItsMachinesRestoreForAReboot`. Each fails if the counter is ignored.

## A limit from 0.7.0 on

**Confirmed by a second reader (a model),** from the argument above and `node/vmclock.go`. Without a counter from the hypervisor, the restored node and a paused one hold the same bytes and get the same messages. A rule that stops the first also stops the second, and so makes one pause and one crash an outage.

The reader weighed two refusals. To start on no machine without the device would rule out nearly all of today's. To refuse where the device exists and cannot be read would help only if it counts restores, which the node cannot see. An operator gets that refusal by naming `--vmclock`. Neither ends the limit.
