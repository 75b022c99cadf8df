# The gone record of a pending move shows without a value that has lost.
office move x C
user ben
sync
put x s=v16 -log
office patch x s=o17
office move x A
user ana
move x B
