# The first append has followed its record past the only row.
sync until reply 1
append x log=v2
office move x B
sync
office move x C
sync until table 1
append x log=v3
sync until receipt 1
append x log=v4
sync until receipt 1
