# Both copies send the large patch as their second upload. In one the add went before it, and in the other it had to wait for ben.
user ben
patch x a=1
user ana
add x n=5
patch y b=large
clone
create B/z
swap
withdraw 1
sync
swap
sync
