# The delete saw no record, so when it fails the create must remove nothing.
user ben
delete B/x
patch x a=0
user ana
office move x B
put x a=v7
sync
create B/x a=v8
