# The delete fails on another record than the one that the second move brings.
move x C
delete B/x if:a
move x B
office create B/x
