# The add can be made again only after the put, which has it already.
office delete x
add x n=5
put x
sync
retry 2
retry 1
