# A retry that takes two calls counts once, when a later restore shows that the first call had applied.
backup 1
add x n=5; add y n=5
sync
backup 2
restore 1
office move x B
sync
retry 1
sync
restore 2
sync
