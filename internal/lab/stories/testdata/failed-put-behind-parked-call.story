# A put gives its fields though the put before it fails, behind a parked call.
put x
clone
put x -n overwriting; create z bad=1
put x
swap
append x log=v8
