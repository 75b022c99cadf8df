# An overwrite with a condition is no create, so a sync asks where its record is.
user ben
put y a=1 if:a overwriting
user ana
office move y C
sync
