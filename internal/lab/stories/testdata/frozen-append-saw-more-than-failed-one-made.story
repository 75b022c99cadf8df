# The second append saw the office's list, so it must learn that the office has removed it.
backup 1
office patch x -log
sync
backup 2
add y n=4100; append x log=v43
restore 1
sync
append x log=v53
restore 2
office move x B
