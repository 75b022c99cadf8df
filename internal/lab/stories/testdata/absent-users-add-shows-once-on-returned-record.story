# The add has applied in B, which is neither needed nor on the record's trail any more.
needs C A
user ben
add y n=400
office move y B
sync until upload 2
office move y A
user ana
sync
