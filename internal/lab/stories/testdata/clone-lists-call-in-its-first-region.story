# The other copy's call is refused in A, so the original must not hand it in again in B.
backup 1
patch x bad=1
clone
office move x B
sync
restore 1
swap
