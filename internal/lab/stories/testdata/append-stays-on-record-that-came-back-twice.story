# The only row is one that its table has lost.
append x log=v1
office move x C
sync until table 1
office move x A
sync until reply 1
sync until request 1
office move x C
sync until receipt 1
