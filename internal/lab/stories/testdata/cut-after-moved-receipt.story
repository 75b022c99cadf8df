# The tablet has heard that its record has moved, and has neither region's change. Its edits stay in view.
patch x a=done
add x n=5
office move x B
sync until receipt 1
cut
