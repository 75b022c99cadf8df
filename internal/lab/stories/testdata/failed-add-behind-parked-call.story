# A call that fails behind a parked one makes no conflict for the next.
put x
clone
add x n=200; patch x bad=1
patch x -n
swap
patch x s=v6
