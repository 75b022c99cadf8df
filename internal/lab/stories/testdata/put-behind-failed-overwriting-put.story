# A put that creates its record in the place of a failed one gives it a place.
user ben
office delete y
add y n=800
user ana
put y overwriting; create z bad=1
sync
create y
sync
user ben
sync
user ana
sync
