# The put is in B's chain twice in a row, with the same content. The two sums must not cancel.
backup 1
office move x B
sync
backup 2
office move x A
put x b=large
sync
restore 1
sync
restore 2
