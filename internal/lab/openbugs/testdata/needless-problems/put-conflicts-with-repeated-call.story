add y n=200; put y overwriting; patch x bad=1
put y
sync
retry 1 # trigger
put y n=1000
