# A clone shows an add once that the other copy has offered again in another region.
user ben
backup 1
add y n=400
sync
user ana
clone
restore 1
office move y B
sync
user ben
sync
swap
sync
