# The office removed the field, not the call that fails. So the put does not change it.
backup 1
put x a=v6; add y n=700
sync
office create x
sync
put x
restore 1
office delete y
