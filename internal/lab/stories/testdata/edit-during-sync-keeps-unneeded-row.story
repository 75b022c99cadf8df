split A
office patch y b=o7
patch y a=v10
needs C A:q B
sync until request 1
append y log=v15
