# A call that was shown on a moved record leaves the view when it fails, also after a kill.
put x -b; add y n=800
office move x B
user ben
office move y B
office move x C
kill
sync
user ana
sync
