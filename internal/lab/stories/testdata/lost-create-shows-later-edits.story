# Outside the needs, a lost create is shown with the later edits whose probes have no answer yet.
add x n=100
sync
needs B C
user ben
backup 1
create x
patch x b=large21
sync
restore 1
sync until receipt 2
