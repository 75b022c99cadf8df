# The copy still holds the add that the retry repeats.
patch x a=v1
sync
backup 1
add x n=300
sync
restore 1
sync until receipt 1
office delete x
sync until reply 2
retry 2
