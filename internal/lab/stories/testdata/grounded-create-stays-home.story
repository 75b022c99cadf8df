# A create behind a failed delete follows no redirect, so it is not shown on the moved record.
office move y B
sync
backup 1
delete y
sync
user ben
restore 1
office move y A
sync
office patch y s=o29
create y
