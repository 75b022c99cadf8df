# closed-orders-photo-is-unreachable

- **Found by:** An independent tester (a model).
- **How it showed:** The photo of a closed order was kept, but the office got 404 for it.
- **Cause:** A download goes through a record, and the order's had gone. The connector's own record of the row's files is in a table that the manual does not name.
- **Fix:** `GET /v1/files/HASH` looks for any record that names the file and that the token may read.
- **Weighed:** To give any stored file to a token that reads everything. That would give a photo which has been removed, until it is collected.
- **Test:** `TestTheOfficeFetchesTheFileOfARowThatIsNoLongerPublished`.
