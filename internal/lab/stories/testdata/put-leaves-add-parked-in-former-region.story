add x n=700; put y
office move x C
clone
add x n=1100; patch x bad=1
put x -bad
backup 2
swap
restore 2
user ben
