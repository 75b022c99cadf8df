# A's redirect leads to B, but not to the record that has come there from C.
office move x B
add x @q n=200
user ben
office delete x
office create C/x
office move x B
sync
