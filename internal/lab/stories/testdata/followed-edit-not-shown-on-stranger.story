# The put has followed its record to B, where another has since taken the id.
office move x B
create x a=1
sync until group 2
user ben
office delete x
office create B/x
