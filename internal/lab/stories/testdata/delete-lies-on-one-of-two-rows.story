put y
sync until upload 1
office move y B
append y log=v5
sync
kill
sync until receipt 2
delete y
office move y A
sync until group 1
