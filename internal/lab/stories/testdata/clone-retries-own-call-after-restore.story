# The other copy has taken the number of the failed call's upload, and never had that call. So its retry goes on.
clone
backup 1
patch x pin=1
sync
backup 2
swap
append x log=v4; add y n=600
restore 1
office move x B
sync
retry 1
restore 2
