# A create that waits is shown where it will apply, beneath the later edits of that record.
user ben
create B/x
office move x B
add x n=500
create x
user ana
withdraw 3
office move x C
patch x bad=1
withdraw 2
