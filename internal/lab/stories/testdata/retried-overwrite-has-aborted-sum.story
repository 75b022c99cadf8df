# An overwriting put sets all of its fields, also where the record still exists.
patch x a=1 if:a
add x n=5
put x overwriting
office patch x a=2
sync
retry 3
retry 2
