# The put may have been meant for a new record, so its retry leaves the fields of the one that has moved.
office move x C
sync
create A/x a=v1 unnamed
sync
retry 1
