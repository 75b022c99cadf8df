# The record has come to B by the tablet's own move, whose row has not been downloaded. Others move it on.
move x B
sync until receipt 1
add x n=100; append x log=v0
office move x C
