# The put has seen the other copy's item beneath the append that fails.
patch y n=100
office move y B
clone
sync
append y log=v5
sync
swap
append y log=v12; create z
sync until request 2
append y log=v15
put y
