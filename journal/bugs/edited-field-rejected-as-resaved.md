# An edit to another value was rejected as a spreadsheet's, and the message lost its remedy

**Found by** a model testing this release's fixes to imports.

**How it showed.** In a CSV export, `5 Jun 2027` was changed to `6 May 2027`, `4 Mayfield` to `4 Mayfair`, and `356938035643809` to `356938035643810`. Each row was rejected. The message of every such rejection, right or wrong, ended before it named `--verbatim`.

**Cause.** The fix of `resaved-export-rewrites-fields` sorted a named month in with the numbers, took any word that begins like a month for one, and allowed for rounding in numbers that a spreadsheet keeps whole. Its message was longer than the 120 bytes that a receipt keeps.

**Fix.** A month is a month's name or the start of one, and two texts that both name a month must name the same. Digits turn to zeros only in a number of more than 15, which also holds for ids. The message is shorter and gives the remedy before the field, so only a long name or value is cut.

**Cost.** A date whose month is spelt in a way that `months` lacks is taken for an edit when it comes back in another notation. Mending `2134` to `02134` still needs `--verbatim`, as the manual says.

**Test.** `TestAnExportedFieldThatASpreadsheetHasReformattedRejectsItsRow` and `TestTheRejectionOfAReformattedFieldKeepsItsRemedy`. They fail without the fix.

Release 0.5.0 has [replaced this decoding by a rule](../resaved-exports.md). An edit into another notation is rejected again, and `--edited` lets it in.
