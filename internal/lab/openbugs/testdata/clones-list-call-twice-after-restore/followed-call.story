strict
backup 1
patch x bad=1
clone
office move x B
sync
restore 1 # trigger
swap
