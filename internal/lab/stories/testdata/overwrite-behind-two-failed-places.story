# An overwrite that makes its record again must not put it at the place of an edit that has failed.
office delete x
add x n=7; create z
create x @r
append x @p log=1; create z
put x overwriting
