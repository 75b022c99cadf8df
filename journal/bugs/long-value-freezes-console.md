# A long value freezes the console

**Found by** a model testing the console in a browser.

**How it showed.** A conflict with 1 MB of text and emoji froze the page for 25 s at each opening.

**Cause.** The browser laid out all of it.

**Fix.** The page shows the first 10,000 characters, and says so.

**Cost.** The rest is read on the command line.

**Test.** `TestTheConsoleTellsTheTruth`, in a browser. It fails on 0.3.0.
