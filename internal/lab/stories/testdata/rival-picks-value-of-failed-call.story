# The rival's place is one that the failed call had passed through. Nobody has seen it there.
patch x @r; patch x @p; patch x bad=1
add x @q n=1
office patch x @r
