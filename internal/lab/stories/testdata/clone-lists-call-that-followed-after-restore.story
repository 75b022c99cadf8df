# The call had left its first upload before it failed. The other copy has it listed from there.
backup 1
office move x B
backup 2
patch x bad=1
clone
restore 2
sync
swap
restore 1
