patch y a=v1
office move y B # trigger
user ben
office delete y
create B/y
