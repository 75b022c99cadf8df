# A put lost the fields that it shared with a failed or withdrawn edit

**Found by** a model testing the tablet library.

**How it showed.** Offline, `put status=done` (which a rule refuses), then `put status=done hours=2`. The second was saved with no problem, and the server held `{"hours":2,"status":"open"}`. A withdrawal did the same.

**Cause.** A put is sent as a patch of its difference from the overlay, which includes edits that may yet fail. Nothing made that difference again. A put after a delete that failed stayed a create, which merges, and a move's arrival kept a body with the withdrawn values in it.

**Fix.** It is all on the tablet, so it also holds against 0.3.0 servers.

- A put that shares an upload with earlier patches of its record *carries* their fields, with what those had seen (`sqlstore/carry.go`). That changes nothing if they applied.
- Otherwise it is sealed only once the earlier edits have been answered (`readyCalls`). When an edit fails, is parked or is withdrawn, `sqlstore/rework.go` replays the record with and without it, and restates the later unsent edits, across the tablet's own moves too.
- A put that had been sent without such a field gets the problem `kept_server`, which names the field.
- Opening a 0.3.0 store lists an unsent put's missing fields as that problem too. [Adding them to the put was wrong](upgrade-after-cut-sync-undoes-rivals-edit.md).

**Rejected.** Always sending the touched fields would overwrite a rival's later value, or a rival's add, with one that the put did not change. Always waiting costs a request for each save of a form. A flag for the server would be ignored during a rolling upgrade.

**Cost.** A put waits one round trip behind an add, an append, a delete or an overwriting put of its record, and behind an upload in flight. Puts in one upload are larger before compression. Listing the queue reads one more row for each patch. None of this was timed; 200 saves of a form take at most 10 requests.

**Since replaced** by [merge bases](queue-kept-differences.md), which also cover a put that had reached the copy before a restore.

**Tests.** `TestPutKeepsItsFieldsWhateverBecomesOfEarlierEdits`, `TestPutKeepsItsFieldsIfAnEarlierEditFailsAfterARestore`, `TestUnsentEditsOfFormat2AreMended`, and the seeded `TestRecordsEndAsTheSavedCallsMakeThem`, which passed once with 300 seeds. `TestPutRepeatsNoEarlierEditThatWasSaved` and `TestManySavesOfAFormShareRequests` rule out the rejected designs.
