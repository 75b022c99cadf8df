# A saved create that is kept for a later draft does not come back when its region is needed.
append x log=v1
office move x B
needs B C
delete x
user ben
sync
user ana
create x
sync until receipt 1
patch x bad=1
