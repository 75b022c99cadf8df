# A's table has lost the record, which is back by the time that the sync asks where it is.
append x log=v2
sync until request 1
append x log=v3
sync until receipt 1
office move x C
sync until reply 1
office move x A
