# Neither edit has seen what the office has written.
open x list
open y query
office patch x a=o1
office patch y a=o2
sync
reopen
patch x a=v1 form
delete y form
