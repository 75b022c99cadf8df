add y n=100; create z bad=1
put y s=v2; patch y bad=1
put y -bad; create z
sync
retry 1
retry 1
