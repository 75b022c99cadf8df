put y; put y s=v3; put y -s; patch x bad=1
sync
retry 1
