# The record goes back to the region that the lost delete is queued for, before its author offers it again.
backup 1
delete x
office move x C
sync
user ben
restore 1
sync
user ana
office move x C
sync until upload 2
