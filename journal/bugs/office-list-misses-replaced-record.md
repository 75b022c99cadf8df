# `office list` missed a record that changed place, or showed it twice

**Found by** a model testing release 0.3.0.

**How it showed.** In a list of several pages, with status 0.

**Cause.** Pages go by place, each as of its own moment.

**Fix.** The command takes a cursor first, and prints no id twice. After the last page it fetches the records that the feed shows as put since, and that were on no page.

**Cost.** One more request for every list, and memory for its ids. A program that pages by itself has to do the same.

**Test.** `TestAListHasEachRecordOnceThoughPlacesChange`.
