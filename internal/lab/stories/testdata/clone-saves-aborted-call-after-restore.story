# The call must not be handed in again once the other copy has saved it.
move x C
backup 1
delete x
clone
office move x B
sync
swap
restore 1
