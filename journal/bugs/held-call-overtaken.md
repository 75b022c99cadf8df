# Other calls overtook one that waited a round trip

**Found by** the simulator's check of each tablet's order. It was never released.

**How it showed.** Dozens of tablets in each scenario had edits of different records applied out of order, and tablets waited 0.22 s over their link where 0.3.0 took 0.05 s.

**Cause.** Two fixes hold a call back until the earlier edit of its record is answered, and the rest of the queue went past it. [One](calls-reverse-when-record-moves-back.md) does so when an upload ends between the two.
[The other](false-conflict-after-refused-edit.md) held every patch behind an overwriting put, so that the store could restate it. That gained nothing where the store does not know what the put's writer saw, as in the simulator.

**Fix.** A call that waits only because an upload has ended stops its chain (`cutter` in `device/seal.go`), so the size of uploads never changes the order. A patch waits behind an overwriting put only if the store can restate it.

**Failed attempt.** The first fix stopped the chain at every call that waits, and decided that in two places. A queue that patches and then deletes each of 20 records took 21 requests. Such calls are overtaken again, as the manual allows, and take two.

**Cost.** A long queue takes a round trip for each upload, about 16 kB, whose end falls between two calls of one record. Not timed.

**The simulator's model was incomplete.** With the new cuts, two runs in five had a full copy meet one conflict fewer than the model. Its patch had found no record, another tablet had brought the record back with the very version that the patch had seen, and the store had restated the next patch, as promised. The model now does that too (`audit/restated.go`), and still demands the exact count.

**Tests.** `TestTheEndOfAnUploadChangesNoOrder` fails without the fix. `TestCallsThatWaitForTheirOwnRecordsShareOneRoundTrip` fails with the first attempt, and before it.
