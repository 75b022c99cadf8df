# A request that was sent again closed its row's older photos

**Found by** an independent tester (a model). The fix of [request-opens-rows-hidden-file](request-opens-rows-hidden-file.md) caused it.

**How it showed.** Ben added a photo beside Ana's while their order was in his district. After a restore from before that, her photo was `not_uploaded` there for good.
The same took no restore if he was reassigned before he synced (`reassigned-request-closes-rows-photos`).

**Cause.** His request had her hash among what he had seen. The restored cluster had never shown it to him, so he counted as naming it without a right, which closed it wherever he reads.

**Fix.** The catalog notes under which columns the connector publishes a file, and requests give it. If a type has only ever had it in one, another region's record of the row vouches for it again, since no hidden column can be its source.
To pass over `seen` was rejected: a function may copy that too, and a patch of a list has the older photos among its fields.

**Cost.** A catalog row for each file, table and column, for as long as the file is known. A file that has been under two names stays closed in such a case until that author uploads it.

**Test.** `TestAFileFollowsItsRowToOneWhoHasNamedItWithoutARight`.
