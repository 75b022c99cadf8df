# A put takes over the removal of a list from a parked one, so the append behind it shows again.
create x
user ben
create x
user ana
append x log=v7
clone
user ben
create x
