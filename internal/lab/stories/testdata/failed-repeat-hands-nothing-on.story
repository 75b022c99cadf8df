# A failed put that only repeated a field leaves nothing for a later put to take over.
user ben
put x s=v6
put x; add y n=1300
user ana
append x log=v15
put x
clone
create x
office move y B
