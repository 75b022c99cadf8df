# The put was made where the old copy had the record. It shows on the record that the lost move takes away again.
backup 1
move x B
sync
office move x A
user ben
sync
restore 1
put x a=1
