# A move overwrote a rival's place with no conflict

**Found by** a model testing release 0.3.0.

**How it showed.** The rival's place was kept nowhere.

**Cause.** A move took its place without looking at `seen_place` or the policy.

**Fix.** It is settled as a patch's is. The conflict travels with the move, and is stored in the source and put in the receipt only if the target takes the record. The checker's model expects it.

**Test.** `TestAMoveKeepsARivalsPlace`.
