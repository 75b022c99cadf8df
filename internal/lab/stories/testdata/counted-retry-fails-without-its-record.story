add y n=300; create z bad=1
add y n=400; patch y bad=1
put y -bad
backup 1
sync
retry 1
user ben
office move y B
sync
retry 1
restore 1
