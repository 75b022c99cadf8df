# The console is green while tablets are refused

**Found by** a model testing the console in a browser.

**How it showed.** "All nodes up" in green, with disks past their reserve, tablets held after a restore, or an unfinished upgrade.

**Cause.** The page read none of `notices`, `tablets_held` and `not_upgraded`.

**Fix.** It shows all that `grouplog status` does, and any fault, warning or notice takes the green away.

**Cost.** A certificate that expires soon now makes the line amber.

**Test.** `TestTheConsoleTellsTheTruth`, in a browser. It changes a real node's status on its way to the page, once for each kind of warning. It fails on 0.3.0.
