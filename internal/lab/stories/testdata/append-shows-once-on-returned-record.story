office move x B
append x log=v1
sync until receipt 1
cut
sync until receipt 1
cut
office move x A
sync until table 1
