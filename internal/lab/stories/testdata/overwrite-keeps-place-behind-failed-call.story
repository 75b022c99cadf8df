user ben
office delete y
office delete x
put x overwriting; patch y @q
user ana
sync
user ben
append x log=v38
put x overwriting
