# Both are aborted, and the record is gone.
patch x a=1 if:a
add x n=5
put x
office delete x
sync
retry 3
retry 2
