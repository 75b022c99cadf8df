# A 0.1.0 tablet's stale delete passed if the record was back at a state that the tablet had once made

**Found by** a model testing the fix of `old-tablet-overwrites-unseen`. Release 0.3.0 has it.

**How it showed.** A tablet opened an order. The office cancelled it, the tablet downloaded that, and the office reopened it. The tablet deleted what it showed as cancelled, and no conflict kept the order.

**Cause.** The leader remembered the hashes of a device's own results for good, and trusted them before the cursors.

**Fix.** An own result is kept with the cursor that the device then had for the record's group. Once that cursor has changed, the cursors decide.

**Cost.** A needless conflict if the device has downloaded since its own edit and the log after its cursor has been trimmed, or if only one of the two requests had the cursor.

**Test.** `TestAVersion1PutOrDeleteDestroysNothingUnseen`, "a return to what it once wrote". The tester's script with the real 0.1.0 passes.
