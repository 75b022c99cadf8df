# A row from before the restore is pending while an edit in it is unsaved.
backup 2
add x n=400
office move x B
put x
sync
restore 2
sync until group 3
