patch x bad=1
user ben
append y log=v2; patch x bad=1
add y n=400; create z bad=1
office add y n=1000
put y
sync
put y
