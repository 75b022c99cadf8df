# The changelog's one `ResolveAll` sent nothing if a move was among the edits

**Found by** an independent tester (a model). No release had it.

**How it showed.** Without a token, Ana patched one order and moved another. `ResolveAll` of both gave `invalid_edit`.

**Cause.** The advice was wrong, and the library right. One `ResolveAll` makes one call for each region, a move must be alone in its call, and one rejection would abort unrelated work.

**Fix.** The changelog says what the manual does: one for each call, in order. The tester's 200 random stories pass that way.

**Test.** None: no code has changed.
