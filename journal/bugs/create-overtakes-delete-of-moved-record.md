# A create overtook the delete that freed its id

**Found by** a model that ran the tablet library's model test with reused ids.

**How it showed.** A tablet moved a record from north to south, deleted it there, and created the same id in north. The new record ended in south, or nowhere, and no problem was shown.

**Cause.** The delete and the create name different regions, so nothing ordered them. The create met the redirect, and followed it. `Apply` also sorted its calls by the region's name.

**Fix.** A put or a move waits for the receipt of every earlier delete of its type and id in another region (`freedIDs` in `device/seal.go`). Within one `Apply`, such a delete's call is queued first.

**Cost.** One more round trip for such a create. The tablet cannot tell whether the two regions' records are related, so the create also waits if they are not. Not timed.

**Tests.** `TestCreateWaitsForTheDeleteThatFreesItsID`.
