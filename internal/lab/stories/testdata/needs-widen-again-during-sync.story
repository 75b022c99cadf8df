# The reply is to the narrower need, and must not purge what is needed again.
split A
sync
needs A:q
sync until request 1
needs A
sync until table 1
