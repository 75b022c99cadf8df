# A write-only token learns whether an id exists

This is among the README's limits.

- **Found by:** A developer (a model), by reading.
- **How it shows:** A token that may only write patches two ids, and the answers tell which exists.
- **Cause:** A write is answered as saved only if it has applied, and an edit ends as applied or as a problem (P7).

None of these was built:

| Option | Against |
|---|---|
| Answer alike, and list the failed edit for the office | The writer is told that an edit was saved which was not |
| Have a patch create a missing record | It revives deleted records in part |
| Refuse such a token all but puts that overwrite | Its programs stop working, or overwrite what they cannot see. Rules and moved records would still tell. Requests to PostgreSQL are such writes |

A token that can delete and overwrite a record can also find out whether it exists. It learns no value.

**Confirmed for 0.7.0 by a second reader (a model).** A patch of a missing record does not apply, so equal answers would be untrue for one of the two ids.
The reader also weighed answering every such write with "received", and no outcome. The writer could then never learn that its work had failed, which loses work in order to hide an id. To refuse such tokens altogether would only make operators grant them the values too.
