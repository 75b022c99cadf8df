# The other copy cannot have the patch, so it is sent.
backup 1
clone
create z a=v1
sync
restore 1
user ben
patch z a=v2
swap
patch x a=v3
sync
swap
user ana
sync
