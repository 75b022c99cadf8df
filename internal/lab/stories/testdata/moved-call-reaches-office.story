# A call that cannot follow its record is kept for the office, whole.
patch x a=closed; create z n=8
office move x B
sync
