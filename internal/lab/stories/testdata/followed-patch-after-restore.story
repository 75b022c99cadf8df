office move x B
sync
backup 1
patch x a=1
office move x C
sync
restore 1
office move x A
office create C/x b=2
