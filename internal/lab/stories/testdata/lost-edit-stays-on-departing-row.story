user ben
backup 2
add x n=700
office move x B
sync
user ana
restore 2
office move x B
sync
office delete x
patch x @q
sync until reply 2
