# The put has not taken a from the failed create, so its retry leaves the office's value.
move x B
create A/x a=v8 if:new
put x
office patch x a=o15
sync
retry 2
