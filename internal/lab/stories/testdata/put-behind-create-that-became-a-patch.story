delete x; create y
office move x B
user ben
create x
sync until table 1
patch x s=v8
create x a=v9
