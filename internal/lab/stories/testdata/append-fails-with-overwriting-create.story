# The append is for the new record, and must not reach the one that was not deleted.
office move y B
append x log=v1; delete y
delete B/y; create y overwriting
append y log=v4
