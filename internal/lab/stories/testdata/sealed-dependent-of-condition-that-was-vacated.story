# Ben's add is sealed, and waits for the condition, which fails in a later upload than its first.
backup 1
add x n=200
put x; append y log=v6; patch x b=0 if:a
sync
user ben
restore 1
add x n=700
office move x B
sync until reply 1
user ana
