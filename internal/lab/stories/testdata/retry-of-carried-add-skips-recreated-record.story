put x overwriting; patch x bad=1
add x n=300; add y n=400
office move x B
put x -bad
delete x
sync
retry 1
retry 1
