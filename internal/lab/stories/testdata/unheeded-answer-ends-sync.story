# The put stays in B whatever the server answers, since it will follow the lost move again. The sync must not ask for ever.
create B/x
sync
backup 1
delete B/x
move A/x B
create A/x a=1
sync
user ben
restore 1
sync
