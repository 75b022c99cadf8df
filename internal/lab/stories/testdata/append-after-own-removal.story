# An append to a list that the tablet itself has removed is no conflict.
user ben
office move x C
patch x @r
user ana
patch x bad=1
sync
create x
append x log=v12
