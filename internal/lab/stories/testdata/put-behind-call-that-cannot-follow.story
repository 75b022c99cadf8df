# A put gives the record its fields, though it shares them with a call that fails because its two records have parted.
patch x a=off; append x log=v1
put x a=on -b; patch y a=v2
put x n=5
office move x B
needs B
sync
