# The sync has learned where the record is before the first put is made on its old row.
office move x B
sync
office move x A
patch x b=1; create z
user ben
sync until group 1
put x b=2
sync until table 2
put x
