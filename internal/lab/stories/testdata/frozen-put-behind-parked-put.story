put y n=600
clone
put y
put y a=v37 overwriting; patch x bad=1
put y
swap
add y n=4700
