move x B
backup 1
patch y s=v5
sync
user ben
office move y C
put y b=v7
sync
user ana
move x C
user ben
restore 1
office create C/y
