# A call in the record's new region is aborted when a condition on it fails in the old.
patch x s=0
user ben
patch x a=v21; patch y -a if:a
office move y C
sync
add y n=2800
