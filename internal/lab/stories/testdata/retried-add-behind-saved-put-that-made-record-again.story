# The put has been saved by the time that the add is made again.
office delete x
add x n=5
put x
sync
retry 2
sync
retry 1
