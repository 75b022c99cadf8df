# Both calls fail, and the record is as their author saw it. So the delete applies.
backup 1
office move y C
sync until group 2
office move y B
sync
create y
add y n=1500
sync
delete y
restore 1
office move y B
