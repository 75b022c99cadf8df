# A delete that fails after a restore changes nothing in what a patch of another record with its id expects.
office patch x s=o1
create B/x
backup 1
office append x log=o24
sync
delete x
patch x s=v27
sync
restore 1
