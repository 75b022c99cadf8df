# One copy gives the put up in an upload, and the other before it has sent it.
backup 1
add x n=800; add y n=900; put y if:a
put y
clone
sync
restore 1
office move x B
