# The original hands in the put as aborted. The other copy parks the condition, and so must not send the put, which it made in B.
add y n=1
user ben
office move y B
add y n=5 if:a; patch x bad=1
sync
put y
create z
clone
