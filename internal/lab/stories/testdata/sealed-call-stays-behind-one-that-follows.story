patch x a=1
user ben
sync until table 1
office move x B
drop
sync until table 1
cut
patch B/x a=2
sync until request 1
cut
user ana
sync until receipt 1
cut
user ben
sync
