# The other copy has saved the add, and the first move has taken the record with it.
put y
move y B
user ben
backup 2
move y C
add y n=900
user ana
move y A
clone
user ben
restore 2
