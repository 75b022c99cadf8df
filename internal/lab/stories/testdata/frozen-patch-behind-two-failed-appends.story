backup 1
patch x @r; append y log=v5
sync
restore 1
office move y B
append x log=v33; add y n=3400
patch x -log
