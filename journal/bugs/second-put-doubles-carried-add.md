# A retried add counted twice if the first put that carried it had failed too

**Found by** the random stories (seed 8036054).

**How it showed.** A rule refused an add of 200 and the put behind it. A second put saved 210, and the add's retry made 410.

**Cause.** Only the first put that set the sum named the add. The second took over the field without that name, both when it was drafted again and when it shared the first one's upload.
The same code overlooked failed edits that had replaced the sum, so a put passed for carrying an add that it lacked, whose retry was then skipped (8035797).

**Fix.** One pass over a record's failed and waiting edits follows each sum (`sqlstore/carried.go`), and a field that a put repeats within an upload brings its names along.

**Also.** A retry that set a field anew and then added to it showed without the add, if a put had carried that (8036655). It now shows whole until the leader refuses it as `repeated`.

**Wrong guess.** That mending the redraft would do. The seed's two puts were in one upload.

**Cost.** About 15 bytes for each carried add in each such put.

**Tests.** The stories `second-put-carries-add-of-failed-one`, `waiting-put-carries-add-of-failed-one`, `put-carries-no-add-that-failed-put-removed` and `retry-that-replaces-carried-sum-shows-whole`.
