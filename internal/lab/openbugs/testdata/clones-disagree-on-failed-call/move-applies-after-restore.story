move x C
backup 1
delete x
clone
office move x B
sync
swap
restore 1 # trigger
