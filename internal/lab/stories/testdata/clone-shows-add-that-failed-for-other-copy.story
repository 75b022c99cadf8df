# An add that has failed is in no download.
add x n=5; create z bad=1
clone
user ben
swap
sync
office add x n=300
swap
sync
