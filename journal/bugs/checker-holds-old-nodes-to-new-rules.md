# The checker held nodes of 0.3.0 to the rules of 0.4.0

**Found by** a model reading the checker.

**How it showed.** `grouplog sim chaos --upgrade-from` a tree of 0.3.0 failed on each of three seeds. A call had passed over the delete of a record that was gone, or a move over a rival's place, as 0.3.0 lets them. The model then went its own way.

**Cause.** One flag said both that some node runs an earlier release and that this is 0.1.0, and was set only for 0.1.0.

**Fix.** There are two. An upload that is first sent after the last upgrade is still held to the new rules.

**Test.** The same command: those seeds (92001 to 92003) now pass. It needs the earlier release's source, so no Go test plays it.
