# Applying a refused call ignored an empty place

**Found by** a model testing release 0.3.0.

**How it showed.** A refused call that gave a place to a record without one overwrote a rival's place with no conflict. One that cleared a place was answered "saved" and did nothing.

**Cause.** The office passes generated messages between nodes as JSON, where `omitempty` dropped a pointer to an empty string.

**Fix.** That codec omits only nil pointers. Nodes of 0.3.0 read the result as it is.

**Not covered.** During a rolling upgrade, a call that is read from a node of 0.3.0 still loses its empty place.

**Test.** `TestAnEmptyPlaceCrossesBetweenNodes`.
