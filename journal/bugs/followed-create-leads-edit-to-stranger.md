# An edit of a deleted record reached another that had moved in

**Found by** the random stories (seed 8124415).

**How it showed.** A tablet created an id in one region, and edited its old record in another. The office had deleted that, and moved a namesake in. The create followed the namesake, and the edit then applied to it too.

**Cause.** A put's receipt gave its position to all later edits of its name, also to one whose author had seen another record there.

**Fix.** A put that has followed its record leaves alone the edits that have a position of their own, unless their authors saw it.

**Cost.** None.

**Test.** The story `followed-create-gives-no-position-to-older-edit`.
