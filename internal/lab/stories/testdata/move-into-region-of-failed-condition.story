# The move brings another record, so it does not depend on the condition that fails.
patch x @q if:b
user ben
office create C/x
office delete x
sync
move x A
