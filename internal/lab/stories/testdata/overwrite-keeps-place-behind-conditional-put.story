user ben
patch x -b
user ana
put x overwriting
put x if:a
office delete x
sync
put x overwriting
withdraw 2
