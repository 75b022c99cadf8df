# A put does not undo the office's add when another user's add fails.
add x n=600; patch x bad=1
user ben
office move x B
sync
put x
office add x n=1400
sync
user ana
sync
