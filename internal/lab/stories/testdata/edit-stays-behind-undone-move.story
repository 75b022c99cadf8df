# The put has followed the tablet's own move, and will again.
move y B
create A/y a=v10
backup 1
sync
user ben
restore 1
sync
