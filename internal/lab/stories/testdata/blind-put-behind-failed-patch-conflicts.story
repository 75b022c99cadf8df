# The last put saw no record, so it has not seen what the failed patch in its upload had.
patch x -log; patch y a=v2; create z bad=1
sync
put y a=v3; patch x bad=1
user ben
needs B C
append x log=v4
user ana
retry 1
office move x B
sync
retry 1
