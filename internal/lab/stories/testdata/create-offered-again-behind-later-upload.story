# The adds were sealed after the create. Once the restore has made the two records one, they come first.
put x -n
add x n=2
add x n=3
backup 1
create B/x a=1
sync
restore 1
office move x B
sync until receipt 1
