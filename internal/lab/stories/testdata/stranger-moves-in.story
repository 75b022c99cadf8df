office create B/z s=o3
backup 1
office create A/z s=o1
sync
restore 1
patch A/z s=v2
office move B/z A
