# The first call is sent back for y's sake. The second must not apply to x meanwhile.
office move x B
backup 1
append x log=1 if:a; append y log=2
append x log=3
office move y B
sync
restore 1
