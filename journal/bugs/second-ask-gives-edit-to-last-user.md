# An edit made during the second question is the last user's

**Found by** a model testing the fix of edits' authors.

**How it showed.** Ben saved while the library was asking again about Ana's edits, and his went out as hers.

**Cause.** The library asked again only once.

**Fix.** It asks until no edit has come during a question.

**Cost.** With a slow callback, edits wait for a pause in the editing.

**Test.** `TestAnEditDuringTheSecondQuestionIsNotTheLastUsers`. It fails without the fix.
