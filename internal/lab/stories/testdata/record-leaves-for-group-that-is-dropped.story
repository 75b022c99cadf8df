# The record's new group is no longer needed, and is needed again before it has been dropped.
split A
sync
patch y @r
needs A:p C
sync until group 1
cut
needs A B C
