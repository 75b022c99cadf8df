# The move is of the record whose condition fails, though a rival has taken that to the move's target.
patch x b=1 if:a
move x B
office patch x a=1
office move x B
