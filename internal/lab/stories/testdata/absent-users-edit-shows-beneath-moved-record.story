# The put was made on the create, so the row in B needs both.
create x
office move x B
move x B
needs A
put x
user ben
sync
