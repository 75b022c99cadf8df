# A moved record's conflict said that there was no record

**Found by** a model testing release 0.3.0.

**How it showed.** It named the mover as if they had deleted it, and `--keep lost` advised a put that is refused.

**Cause.** The redirect was ignored.

**Fix.** The conflict follows the trail, and shows `current_region` with the record and its writers there, if the token may read them. `--keep current` takes that record's hash.

**Not fixed.** `--keep lost` is still refused, now with advice that works: edit the record where it is, and keep `current`. The edit and the drop would be commits of two shards, so two resolutions could both apply an add. That needs the two phases of a move.

**Test.** `TestReview/moved_records`.
