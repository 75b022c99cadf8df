# The patch had left its upload to follow x. The other copy takes that number, but has never had the patch.
clone
create y
swap
backup 1
patch x s=1
office move x C
sync until table 1
restore 1
swap
