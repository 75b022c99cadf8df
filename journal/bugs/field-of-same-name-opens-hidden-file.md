# A field of the same name opened a hidden file

**Found by** an independent tester (a model), in the fix of [resent-request-closes-rows-photos](resent-request-closes-rows-photos.md). No release has it.

**How it showed.** Contractors got `papers` as the expression `papers - 'contract'`. One who put the contract's hash into his part could download it.

**Cause.** Fields of one name were taken for one column, though each audience may have its own expression.

**Fix.** The connector's rule names the type's computed fields. A file in one counts as being in two columns.

**Cost.** A file in a computed field stays closed to the author of a request that named it without a right.

**Test.** `TestARequestOpensNoFileThatAnExpressionHidesFromItsAuthor`.
