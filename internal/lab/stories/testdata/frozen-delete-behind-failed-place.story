put x; patch y @q
delete y
backup 1
sync
restore 1
office delete x
