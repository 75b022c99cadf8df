# The patch may not have seen s, and the move's record still has that field.
split A
office patch y s=o3
sync
patch y @q s=v12 unnamed
move y B
needs A:p C B
sync until table 1
