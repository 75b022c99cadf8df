# The last put is made in C, on the condition. By the time that is aborted, a sync has found the record in B.
add x n=1; patch x bad=1
put x if:a
user ben
put x; patch y s=1 if:a
office move y C
sync
office move y B
user ana
sync until reply 1
create y
