# revision-shows-recent-reservation

- **Found by:** A developer (a model), by reading.
- **How it showed:** With the clock set back two minutes, the gap between two of a region's revisions was 22 ranges for 20 creates elsewhere.
- **Cause:** [The floor](../floor.md) hides reservations by keeping up with the time, which did nothing while it was ahead of that.
- **Fix:** A node that finds it over a second ahead goes on from there by its monotonic clock.
- **Left:** A token that creates without pause can still tell that some shard has reserved within the last milliseconds, or count reservations while the floor is under a second ahead. Response times tell about as much.
- **Cost:** The floor stays ahead after such a jump, where it used to wait for the clock.
- **Test:** `TestAFloorThatIsAheadOfTheClockStillRisesWithTheTime`. It calls new code; a script on a real node failed before the fix and passes after it, in `internal/lab/openbugs`. What is left is listed as `revision-hints-at-reservation`, whose script guessed right in 28 rounds of 30, and in 19 without the trigger.
- **Wrong guess:** That no fix existed. A second model saw that the floor needs only something that rises steadily.
