# The delete needs new revisions, so the leader decides the upload twice. The first time must leave no trace.
append x log=v1 if:a
office move x B
office create B/y a=o2
needs A C
delete B/x overwriting
add x n=300; append x log=v4
clone
