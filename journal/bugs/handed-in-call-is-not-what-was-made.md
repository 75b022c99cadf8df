# A call that a tablet handed in leaked a record, changed the wrong one, or was lost

**Found by** a model that tested the review of moved calls as a user, before any release had it.

| How it showed | Cause | Fix |
|---|---|---|
| A reviewed put undid others' changes, removed no field, and showed the list's readers the whole record | The store handed in the put as the app made it | It hands in the draft, which is what it would have sent. A problem keeps its draft and its time, for an erase |
| The calls behind a refused move were shown to the target's readers. A review made a second record there, or edited another with the id | They were listed in the region that they name, which the record never reached | They are listed in the move's source, from where a review follows the record. Their problems note it, for an erase |
| An erase destroyed a call for which the list had no room | Its problem counted as listed before the answer | An answer that does not list the call takes that back |
| An erase listed every user's calls under whoever was signed in | Only the token named an author | The upload names one too, and the list shows that as a claim beside the verified `sender` |
| A call of over 8 MiB was never handed in | A limit of its own, half the real one | One limit |

**A call that also edits other records of the target** stays there. Dividing it would give up that a call is whole, and the source's readers have no right to the rest.
So the target's readers see what its author changed. Its edits of the unmoved record name their origin, and apply only if that record has since arrived.
They leave `from` empty. With it, a leader that has both regions took the record's move to a third one for its arrival, and the review edited the other record.

**Tests.** `client/givenup_test.go` and `client/listedonce_test.go`.
