# A later call overtakes an earlier one as their record moves back

**Open.** **Found by** a model widening the checker, in seeds 4 and 10 of `TestSeedsInVirtualTime -restores`, with technicians that mostly appended to three parcels. It needs no restore and no fault.

**How it shows.** On a shared tablet Ana appends to a record in the north. The office moves it south, where Ben appends to it, and back north. Ben syncs while the office moves it south again. The list ends with his step before hers, though calls on one record are promised to keep their order.
With one node and an office that moves the record to and fro, a script showed it in 4 of 4 runs, each within five turns, and in none of 18 turns without the last moves. Seed 10 had it for one user, and seed 5 for two calls in one region, of which the first was following its record. That these two have the same cause is not proven.

**Cause.** A call waits for an earlier one to its type and id in another region, unless that one's record is known to stay there (`device/namesakes.go`). That is known only as of the download or the question that said so. If the record then moves to the later call's region, that call applies at once.

**Failed attempt.** Having a call also wait if the copy lacks its own record. The script still failed in 3 of 3 runs, within 19 turns, presumably because a copy can have a moving record in both regions.

**Second attempt.** Before a call passes another user's, one request asks a node where both names lead (`SyncRequest.locate`). The call goes only if both are found, in different regions. The script then reversed none of 375 turns in two runs, where five runs without it had failed within five turns. It was not landed, since the simulator and the scenarios had not been run with it. It also has these limits:

- It narrows the race and does not close it. A node looks the names up one beside the other, so a whole move between the two lookups still passes for two records. A proof needs something in the answer that identifies the record, or its stay in the region.
- The later call would wait for the other user if its own record is deleted or unreadable, or the node runs 0.3.0.
- It leaves one user's calls as they are.
- It costs a request for every 32 such pairs.

**Not tried.** Always waiting closes it, but makes a user wait for another's edit of an unrelated record, and [parks edits in copies of a store](calls-on-both-rows-reverse.md). The later call could instead name the earlier call's region, and the server could answer `moved` if its record has come from there.

**Test.** The script `call-overtakes-as-record-moves-back`, which is expected to fail. None in the checker, which compares the order of a tablet's edits only in records that never move. With the parcels included, one of 37 runs failed, by [a related bug](calls-on-both-rows-reverse.md).
