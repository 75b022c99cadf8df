# A put that repeats a parked edit's field conflicts with the other copy's later value, which its author never saw.
user ben
put y a=v4
clone
put y a=v7
sync
swap
user ana
sync
put y
