put y
move y B
user ben
backup 2
move y C
add y n=900
user ana
move y A
clone # trigger
user ben
restore 2
