office delete x # trigger
add x n=7; create z
create x @r
append x @p log=1; create z
put x overwriting
