# A put of what the new region shows does not undo an edit that is still on its way there.
split A
office move y B
sync until group 1
patch y a=v1
sync until table 2
put y
