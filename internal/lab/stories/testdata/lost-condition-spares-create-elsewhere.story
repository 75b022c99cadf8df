# A call that fails after a restore aborts no create of its id in another region.
backup 1
user ben
move x B
create C/x
office move x B
sync
restore 1
user ana
