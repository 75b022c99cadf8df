# An earlier sync has found the record in B, where it is then deleted. The tablet itself moves another there.
create x a=v4
user ben
create C/x
office move x B
needs C
sync
clone
office delete x
sync
move C/x B
needs A B C
sync
user ana
sync
user ben
sync
swap
needs A B C
sync
