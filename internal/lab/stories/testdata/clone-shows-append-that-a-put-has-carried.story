append y log=v4
put y
user ben
clone
user ana
withdraw 1
