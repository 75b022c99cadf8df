# The tablet's own move brings a record that others had changed, and they take it on. No row may stay in B for want of an edit.
needs B A C
move x B @q
sync until table 3
office add x n=1
sync until receipt 1
cut
office move x C
sync until table 1
