office move y B
sync
backup 1
create B/x; put y
add x n=400
sync
user ben
restore 1
office move y C
