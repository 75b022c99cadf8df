# The restore loses the first move, and the other copy uses and releases its number. That must not pass for its being saved.
backup 1
clone
move x B
sync
restore 1
swap
move x C
sync
move y C
