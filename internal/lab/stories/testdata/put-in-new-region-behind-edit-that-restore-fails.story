# Nothing links the saved patch in C to the put in A. When the patch fails, the put must set its field.
backup 1
office move x C
sync
patch x a=v10
sync
office move x A
sync
restore 1
sync until upload 1
put x b=v13
