move y B
sync
backup 1
delete y
office move y C
sync
restore 1
office move y A
