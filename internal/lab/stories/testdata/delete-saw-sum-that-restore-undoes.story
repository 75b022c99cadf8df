# The delete saw the office's add, which the restore has lost. So the record has changed.
backup 1
put x n=1600; patch y a=v19
sync
office add x n=2700
sync
delete x
restore 1
office move y B
