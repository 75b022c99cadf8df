# A put does not repeat a parked append, also if it takes over other fields.
create x
user ben
needs A C
append x log=v5
office move x B
put x a=0
sync
clone
create x
office delete x
