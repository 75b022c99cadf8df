# An overwrite with a condition is no create, so a sync asks where its record is.
append x log=1
user ben
delete x; put y if:a overwriting
delete y
office move y C
sync
