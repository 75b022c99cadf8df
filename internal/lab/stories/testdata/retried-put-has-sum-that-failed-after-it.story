# The put is aborted while another user's add beneath it still waits.
patch y a=1 if:a
user ben
add x n=5
user ana
put x; patch y b=1
office patch y a=2
office delete x
sync
user ben
sync
retry 2
retry 2
