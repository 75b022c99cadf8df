# An add meets the office's removal, though a failed call had removed the field and added to it.
create x; add x n=2100; create z bad=1
add x n=2200
office patch x -n
