# The sync learns that the record has gone on to C before it downloads B.
patch x a=v1
user ben
office move x B
sync
office move x C
sync until table 1
cut
