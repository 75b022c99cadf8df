# The other copy has seen the create fail, so the add was made for another record than the one that is there.
needs C B A:q
office move x B
create B/x if:new
clone
user ben
add x n=700
create C/x
swap
