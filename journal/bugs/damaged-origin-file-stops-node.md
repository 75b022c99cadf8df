# A damaged `origin.json` stops a node with a bare JSON error

**Found by** a model testing the operator's tools, as a lead.

**Cause.** Any error in reading the file ended the start, although it holds nothing that cannot be done without.

**Fix.** The node takes its folder for a copy, which is the safer of the two things that the file can say, and writes it anew.
The same lead noted that a node with a damaged store or log was told to empty its folder even if it had the only copy. The store cannot tell, so those messages now give both cases.

**Cost.** Until that node has caught up, it counts as a copied disk.

**Test.** `TestANodeStartsWithADamagedOriginFile`, which fails without the fix.
