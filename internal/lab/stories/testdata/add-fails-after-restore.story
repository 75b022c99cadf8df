# An add that fails as it is offered again leaves the view, though a later add waits for another user.
backup 1
add x n=5; patch y a=v1
sync
user ben
patch x b=v2
user ana
add x n=1
restore 1
office move y B
sync
