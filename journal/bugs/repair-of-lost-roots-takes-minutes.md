# Repairing a store whose tables had lost their roots took minutes on a slow processor

**Found by** CI: the conformance case `damaged-store` twice passed its two minutes on emulated arm64, and was first taken for a hang.

**How it showed.** Eight runs side by side all took 107 to 115 s, at full CPU. On the machine itself `Open` took 4.3 s, for a store of 260 kB.

**Cause.** The search for the next readable row takes about 7,000 steps in a table that has none, and each step prepared two statements anew.

**Fix.** The steps share their statements. That `Open` takes 0.7 s.

**Cost.** None.

**Test.** That case, whose limit is as it was. No test counts the statements.
