clone
create B/x
reopen
append x log=v11
user ben
office move x B
move x C
put x
swap
patch x b=v14
