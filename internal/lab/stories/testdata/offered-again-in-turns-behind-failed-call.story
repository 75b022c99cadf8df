# Two users' calls that are offered again in turns meet no conflict with each other.
create x
patch x s=v2; patch x bad=1
user ben
patch x b=v6
user ana
backup 1
sync
retry 1
user ben
sync
restore 1
sync
user ana
sync
user ben
sync
