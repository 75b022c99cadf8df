# The other copy takes the patch on to B, so the original must not hand it in again.
office move x B
backup 1
office delete x
patch x -a
clone
sync
restore 1
swap
