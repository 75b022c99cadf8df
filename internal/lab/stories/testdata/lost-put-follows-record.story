# A lost put has no base, and is no create for that.
put x if:a overwriting; create z bad=1
delete x
sync
retry 1
backup 2
sync
user ben
restore 2
retry 1
office move x C
