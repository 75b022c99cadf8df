# The create is sent back to C, and follows its record again. The add must not overtake it.
create B/x
move x C
backup 1
backup 2
restore 1
delete x
move x B @q
create C/x a=v10
add x @p n=1200
sync
restore 2
office patch y a=1 # so the move gets a later position than before
office patch y a=2
