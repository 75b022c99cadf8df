# A put at a region that the record has left is not overtaken by a later one in the new region.
office move x B
needs C
create x a=v1
create B/x a=v2
