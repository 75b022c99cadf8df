# An overwriting put keeps the place, so the form has still not seen the office's.
open x get
put x overwriting
kill
office append x @q log=o23
sync
move x B @p form
