# The same, where the tablet still needs the old region. The last put leaves b out.
patch x b=hazard; append x log=v1
put x -b; patch y a=v2
put x n=5
office move x B
sync
