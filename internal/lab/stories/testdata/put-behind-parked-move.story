# A parked move does not make a later put undo the other copy's add.
put y
user ben
move y C
put x n=400
move x B
clone
put x
swap
add x n=700
sync
user ana
sync
user ben
sync
swap
sync
