# A failed add has followed its record, but never showed there, so a put there does not remove its field.
create C/y
office move x C
office move x B
office move y C
patch x a=v9; add y n=1000
create C/y
