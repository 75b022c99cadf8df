# The second backup holds the add, and the copy of the first does not, whatever its position.
backup 1
add y n=300
sync
backup 2
append y log=v6
sync
restore 1
user ben
sync
restore 2
office move y C
sync until table 2
