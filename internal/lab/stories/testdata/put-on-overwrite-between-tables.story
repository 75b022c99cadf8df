# The record is in neither table beneath an overwriting put, and a later put must still remove its fields.
office move y B
office move x B
put x -n; create z
put x overwriting; append y log=v7
sync until reply 1
user ben
office move y A
sync until group 2
create z
sync until reply 2
append x log=v15
sync
retry 1
