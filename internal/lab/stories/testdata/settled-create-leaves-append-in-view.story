# Once the create has settled, the append belongs on another row.
move x C
sync
create A/x
append x log=v25
sync until reply 1
office move x B
