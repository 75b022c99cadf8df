# The row in A is later, and has an append which that in B lacks.
needs A C B
office move x B
append x log=v2
sync until reply 1
append x log=v4
sync until receipt 1
sync until reply 1
sync until reply 1
sync
append x log=v5
append B/x log=v6
office move x A
sync until reply 1
sync until receipt 1
office move x B
append x log=v7
sync until group 1

