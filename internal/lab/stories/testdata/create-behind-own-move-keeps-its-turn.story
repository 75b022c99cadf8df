# A create at the region that the tablet has moved the record out of is not overtaken.
move y B
create A/y a=v8
delete y
