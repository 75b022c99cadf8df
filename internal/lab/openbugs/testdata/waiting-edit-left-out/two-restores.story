backup 1
office move x B
user ben
sync
patch x b=1
office move x A
sync
user ana
backup 2
restore 1 # trigger
sync
restore 2
patch x @r
