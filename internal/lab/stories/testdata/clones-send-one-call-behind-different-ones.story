# Both copies send the last put under one number, but only one has sent the add before it. The other must not send the add again.
user ben
put x overwriting
put x
user ana
patch y b=large; add y n=5
put x overwriting
clone
user ben
sync
swap
