# The sync that brought the row in B has found that the call had not applied, so all of it shows there.
backup 1
add x n=5; append x log=v
sync until request 1
cut
user ben
office add x n=100
office move x B
sync
restore 1
user ana
sync until receipt 1
