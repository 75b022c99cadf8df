user ben
delete x
user ana
office move x C # trigger
create x
create C/x
delete x
