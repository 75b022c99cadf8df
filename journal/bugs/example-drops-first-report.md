# The example app dropped a report that was sent as its page appeared

**Found by** an independent tester (a model), with a script that clicks at once.

**How it showed.** The browser submitted the form itself and reloaded the page. The text was gone, and had never been confirmed.

**Cause.** The form was bound only after two indexes had been made.

**Fix.** It is bound first. That costs nothing.

**Test.** None of its own.
