# The put takes over the first add's field, and fails too. Nobody has removed that field.
create x
backup 2
add x n=3000; add y n=3100
sync
restore 2
office delete y
add y n=3400; put x
add x n=3600
