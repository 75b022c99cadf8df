office delete x
office create x
append x log=v2
backup 2
office move x B
restore 2
