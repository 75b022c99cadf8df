// Package connector keeps a cluster's published tables equal to PostgreSQL's rows, and applies tablets' requests there.
//
// The replication stream says only which rows have changed. The connector reads what those rows publish now, and puts that.
// So publishing a row again is always harmless, and the first copy, a TRUNCATE, a migration and a replay are all the same step.
//
// These hold at every moment:
//
//   - The table grouplog.placement lists every region that may hold a record of a row. A region is listed before a put is sent there,
//     and until a delete has been acknowledged.
//   - The slot is confirmed only up to changes whose rows have been published, or are listed in grouplog.deferred, or whose type is due
//     for a copy. So a successor publishes again whatever
//     its predecessor may still have in flight, to the same regions, and the cluster then refuses the predecessor's uploads there.
//   - Each batch is counted in PostgreSQL, then in the cluster's witness record, and only then sent. A database whose count
//     is below the witness has lost something that tablets may have seen, or on whose word the slot has moved.
//
// The connector keeps nothing on its own disk. journal/postgres-rows.md and journal/postgres-schema.md have the options that were weighed.
package connector
