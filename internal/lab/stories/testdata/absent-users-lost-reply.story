# Ben reads the office's changes, though Ana's adds have no receipt.
add x n=5
append y log=v1
sync until reply 1
cut
office patch x a=live
office delete y
user ben
sync
