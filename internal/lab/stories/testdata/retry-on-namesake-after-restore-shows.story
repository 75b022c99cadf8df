backup 2
create B/y
add y n=1500; patch x bad=1
office move y C
put y
sync
restore 2
retry 2
