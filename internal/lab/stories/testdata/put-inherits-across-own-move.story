# The put takes over the field of a failed patch that had followed its record ahead of the tablet's own move.
put x
clone
sync
swap
patch x bad=1
user ben
move x B
put x; patch y -s
office move x B
