move x B
move x C
sync
move x B
create C/x
user ben
create A/x a=v8
