# The office changes every kind of field behind a form.
open x get
office patch x b=o1 s=o2
office add x n=100
office append x log=o3
sync
put x a=v1 form
