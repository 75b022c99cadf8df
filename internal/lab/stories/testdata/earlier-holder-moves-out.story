backup 1
office delete y
office create y
sync
restore 1
patch y s=v1
office move y B
