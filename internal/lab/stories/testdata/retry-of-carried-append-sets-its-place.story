append x @r log=v2; put y
put x
office move x C
sync
retry 1
