# A clerk's import doubled the records of another region

**Found by** a model testing import and export in release 0.3.0.

**How it showed.** A token that reads all regions and writes one, which had no table of the type yet, created a second record for each row.

**Cause.** The search was skipped for a type without tables, and only the tables that the token may write were listed.

**Fix.** The readable tables are listed too. The search also lacked the composed spelling of an id with separate accents, and now asks for both.

**Cost.** One more request for each import.

**Test.** `TestAnImportLooksWhereverItsTokenMayRead` and `TestARowWithSeparateAccentsMovesTheRecordOfTheComposedID`.
