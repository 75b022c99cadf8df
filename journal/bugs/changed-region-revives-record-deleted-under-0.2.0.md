# A row with another region revived a record that was deleted under 0.2.0

**Found by** a model testing import and export in release 0.3.0.

**How it showed.** A record was imported and deleted under 0.2.0. Soon after the upgrade, its row with another region created it there.

**Cause.** The search of one region took an imprint without a record for a delete. The search of all regions read only tombstones.

**Fix.** Both read imprints.

**Cost.** A search seeks its ids among the imprints of each table too.

**Test.** `TestASearchTakesAnImprintWithoutARecordForADelete`.
