# The other copy has seen the call fail, and so has listed nothing. This one's problem says that the office has it.
user ben
backup 1
move x B
user ana
put x if:a
clone
restore 1
office create x
