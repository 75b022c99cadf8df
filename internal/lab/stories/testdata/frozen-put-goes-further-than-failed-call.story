office move x B
move y B
sync
backup 1
create x; put y
create x a=v9
sync
restore 1
office move y C
office move x C
office move x A
