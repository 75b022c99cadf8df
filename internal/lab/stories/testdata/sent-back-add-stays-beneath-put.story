# The add is sent back to A to learn of the delete. The put, which was made on top of it, keeps the row in B in view.
add y n=700
office move y B
sync until group 2
office move y C
sync until receipt 1
cut
put y
office delete y
