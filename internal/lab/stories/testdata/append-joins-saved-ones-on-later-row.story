# The last append knows only the region that its record has left again.
needs A B C
append x log=v1
sync until reply 1
append x log=v2
sync until group 1
append A/x log=v3
office move x C
sync
office move x A
sync until request 1
sync until receipt 1
append x log=v6
