# The console's links miss the port for operators

**Found by** a model testing the console in a browser.

**How it showed.** A 404 from the tablets' port.

**Cause.** The link used the node's address for tablets.

**Fix.** It uses the one for operators, if there is one.

**Cost.** None.

**Test.** `TestTheConsoleTellsTheTruth`, in a browser. It fails on 0.3.0.
