# A receipt has said that the record left A, and the next that it is back.
append x log=v1
office move x C
sync until reply 1
office move x A
append x log=v2
sync until receipt 2
