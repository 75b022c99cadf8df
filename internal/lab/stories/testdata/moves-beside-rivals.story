# A rival has made the first move too, and the old row is only kept in view.
user ben
move x C
sync until receipt 1
append x log=v8; patch y -a
office move y B
office move x B
sync
move x C
office move x C
move x B
user ana
sync until table 1
sync until reply 1
