# Only one copy knows that the two calls share a record. The other must not save what that one hands in.
put x if:b; put y
create C/x
clone
office move x C
user ben
