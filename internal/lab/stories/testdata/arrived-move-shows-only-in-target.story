# A move that found its record in its target sets the place there, and nowhere else.
user ben
move y C @q
backup 2
office move y C
sync
restore 2
user ana
sync
