# Each kind of read counts, with no list behind the form.
quiet
open x query
open y search
office patch x b=o1
office patch y b=o2
sync
reopen
put x a=v1 form unnamed
put y a=v2 form unnamed
