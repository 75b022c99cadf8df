create x
user ben
create x
user ana
append x log=v7
clone # trigger
user ben
create x
