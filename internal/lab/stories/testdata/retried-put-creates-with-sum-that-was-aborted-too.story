# The add and the put are aborted together, so the put is never drafted without it.
create z bad=1
add z n=5
put z -bad
sync
retry 3
retry 2
