# Calls that follow their record do not conflict with an earlier one that could not.
patch x a=v1 s=v1; patch y a=v1
patch x a=v2 s=v2
delete x
office move x B
sync
