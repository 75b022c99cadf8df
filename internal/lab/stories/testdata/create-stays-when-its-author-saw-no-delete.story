# The delete shows in B, so the create in A is of a new record.
office move y B
user ben
delete y
user ana
sync
create y
reopen
delete y
