# The delete was last shown in B, and has followed its record to C.
sync until request 1
delete y
office move y B
sync
office move y A
office move y C
sync until group 3
