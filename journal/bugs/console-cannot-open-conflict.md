# The console cannot open some conflicts

**Found by** a model testing the console in a browser.

**How it showed.** "Invalid time value" for a field named `constructor`, and "A proxy may be in the way" for the regions `.`, `..` and `/`.

**Cause.** The writers were looked up in an object that inherits names. A browser drops dots from a path, even escaped ones.

**Fix.** The lookup inherits nothing, and the page's paths mark the region with a prefix.

**Cost.** None.

**Test.** `TestTheConsoleTellsTheTruth`, in a browser. It fails on 0.3.0.

**Left.** The region `/` fails in the JSON interface behind the console, as the id `/` does: that is `slash-id-not-found`.
