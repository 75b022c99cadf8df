# A move does not depend on an aborted edit of another record in its target.
move x B
office delete x
delete x
create C/x
move x B
