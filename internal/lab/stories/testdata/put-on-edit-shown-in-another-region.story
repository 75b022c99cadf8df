# A put meets no conflict with an earlier one that was shown on its record in another region.
put y a=v1
user ben
office move y C
sync
user ana
office move y A
office move y B
put y a=v19
