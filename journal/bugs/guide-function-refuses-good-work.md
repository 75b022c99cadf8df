# The guide's function refuses good work

- **Cases:** `guide-function-refuses-true-condition`, `guide-refuses-reassigned-contractor`.
- **Found by:** Independent testers (models).
- **How it showed:** A true condition on a time, an interval or money was refused as changed. So were the hours that a contractor had booked offline, once the order had gone to another crew.
- **Cause:** The function compared JSON, which it spells under the database's settings and the connector under its own. It asked only who has the order now.
- **Fix:** It reads each value as its column's type, and keeps a table of past assignments, which allows only adding hours.
- **Weighed:** To compare the two rows with `IS NOT DISTINCT FROM` fails for a table with a `json` column, so both are spelled again. `jsonb_populate_record` ignores a name that is no column, so that is refused first.
- **Test:** `TestTheGuidesFunctionComparesValuesAndTakesAFormerCrewsHours`.
