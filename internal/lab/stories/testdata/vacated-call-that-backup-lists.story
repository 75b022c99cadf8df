# On the clone, the last call leaves its upload to wait for the delete. The backup has it as refused, so it is not sent again.
patch x a=1
delete B/x
add y n=2 if:b; patch x bad=1
clone
sync
backup 1
restore 1
office patch y b=2
