office move x B
put x pin=1
put y; put x
sync until table 2
withdraw 1
retry 1
