# The test of a skipped barrier now and then names another promise

**Found by** a model running the project's checks side by side, at a load of about twice the machine's cores.

**How it showed.** `TestCheckerCatchesPlantedFaults/a_skipped_barrier` failed once with "no breach of P6 fresh, only P1 saved and P3 order". Twelve more runs on a quieter machine each had 8 to 32 breaches of P6.

**Cause.** Likely, and not proven: a node that is cut off answers for only a moment, and on a busy machine few requests fall into it. In the failed run, those that met old state held newer cursors, so their tables were refused with `cursor_ahead`. The checker counts that as a breach of P1 and P3, and sees no position to hold against P6. The planted fault was caught, under other names.

**Fix.** None yet, and the test is as it was. A probe that is told `cursor_ahead` could ask the same node again at once without its cursors. A sound cluster never gives that answer, so no other run would change.
