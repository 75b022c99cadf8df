office delete x
put x overwriting
backup 1
user ben
restore 1
move x B

