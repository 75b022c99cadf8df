# A tablet whose every sync is cut short completes none while the log is trimmed

**Open.**

**Found by** the project's own manual, which admitted it.

**How it shows.** A tablet needs 360 kB in four groups, and its app is closed after each 200 kB. Between two syncs one record of each group changes, and the log is trimmed. None of ten syncs completes. Without the trims, the second does.

**Cause.** A new `Sync` must hold every write before it (P6). A group whose log is gone can be brought up to date only by a snapshot, so each sync spends its bytes on groups that the last one had fetched.

**What was weighed.**

- Fetching the missing groups first is done already. It gives the app every record, but no sync completes.
- Completing at the position that an earlier call was told of would break P6.
- Keeping the log for such a tablet needs a cursor for each device on the server, which the brief rules out, and would undo the trim.
- Comparing a group record by record, by hashes, would do. It is a new protocol, and costs the server work for each device.

So a fix takes a new protocol. With the default retention it takes a week between syncs, or a log at its size limit. One `Sync` call that is left to retry does finish.

**A second model did not confirm that no fix is possible.** The last option is one, and a tablet would need it only after a snapshot has been outdated, so the server's work stays rare. Nothing is lost or wrong meanwhile, since no sync claims to have completed.

**Test.** The script in `internal/lab/openbugs`, which is expected to fail.
