# The create in A never saw the record that was deleted in B. When that delete follows it to A and fails, the create must remove nothing.
user ben
office move x B
sync
backup 1
delete x
user ana
create A/x
user ben
sync
restore 1
office move x A
office patch x -n
