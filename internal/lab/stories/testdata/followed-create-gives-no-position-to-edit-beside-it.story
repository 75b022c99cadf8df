office delete x
add x n=500
office create C/x
create C/x
office move x B
sync until group 1
put x
office move x A
