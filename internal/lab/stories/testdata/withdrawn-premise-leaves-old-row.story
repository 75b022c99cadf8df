# The call that is aborted with the withdrawn one has followed the record too.
patch x -n if:a
office move x C
add x n=100
sync until table 2
cut
withdraw 1
