office move x B
append x log=v20
office move x C
create B/x
patch x b=v35
sync until group 2
