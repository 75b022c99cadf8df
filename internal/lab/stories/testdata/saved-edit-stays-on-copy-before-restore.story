# The put is saved in B again, while the copy still has its record in A.
put x a=v2
backup 1
office move x B
sync
backup 2
user ben
restore 1
sync
restore 2
sync until group 2
