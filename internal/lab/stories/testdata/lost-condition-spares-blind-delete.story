# A call that fails after a restore aborts no delete, in another region, whose author saw no record.
put x if:a
backup 2
delete B/x
sync
user ben
restore 2
office delete x
