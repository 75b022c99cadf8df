# The put takes over the failed call's number, so on the second copy the unsaved add counts on top of that.
user ben
put x n=1100; add y n=1300
user ana
put x
add x n=1700
clone
office move y B
user ben
sync
retry 1
