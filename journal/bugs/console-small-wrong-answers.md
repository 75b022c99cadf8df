# Small wrong answers in the console

**Found by** a model testing the console in a browser.

**How it showed.** "20 conflicts and more" for exactly 20; "0 groups" for a region named " pad "; and a merge that joined a neighbour which its dialog did not name.

**Cause.** A full page always has a next. Each submission trimmed the name, also one that the page had filled in. The server chooses the neighbour by cost.

**Fix.** The page asks whether a conflict follows, and leaves a name of its own as it is. The dialog says how the neighbour is chosen.

**Cost.** One more request for a full page. A name with outer spaces is reached by a click or a link, and still cannot be typed.

**Test.** `TestTheConsoleTellsTheTruth`, in a browser, for the first two. It fails on 0.3.0.
