# The add's receipt is lost, and no table of A tells of it.
add x n=5
sync until upload 1
cut
user ben
office move x B
needs B
sync
