move y B
user ben
append y log=v1
user ana
put y
move y A
office patch y -log
sync
office delete y
put y
