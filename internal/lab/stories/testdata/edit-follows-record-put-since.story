backup 1
office create z s=o1
sync
restore 1
patch z s=v2
office create z s=o3
office move z B
