# The put takes over the sum of an add that was sent back to its first region, and failed there.
office move x B
add x n=300
move x C
backup 1
sync
user ben
put x
sync
user ana
restore 1
office delete x
sync until group 2
cut
sync
restore 1
