# The patch's record was deleted in B, so the new one there is another.
patch y a=v1
office move y B
user ben
office delete y
create B/y
sync
