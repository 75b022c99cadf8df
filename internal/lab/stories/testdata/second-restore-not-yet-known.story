# In the first backup the patch has no record, and a tablet that has not synced knows of no other.
backup 1
office move x B
user ben
sync
patch x b=v8
office move x A
sync
user ana
backup 2
restore 1
sync
restore 2
patch x @r
