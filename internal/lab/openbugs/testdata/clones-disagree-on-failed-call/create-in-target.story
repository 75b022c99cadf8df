put x if:b; put y
create C/x
clone # trigger
office move x C
user ben
