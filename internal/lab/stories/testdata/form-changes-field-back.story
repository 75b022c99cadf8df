# A value that an older version had is a change all the same.
office patch x a=o1
sync
open x get
office patch x b=o2
sync
put x a=0 form
