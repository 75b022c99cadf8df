office delete x
office create C/x
create C/x
put x
office move x A
