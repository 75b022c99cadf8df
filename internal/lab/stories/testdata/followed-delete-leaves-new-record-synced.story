# The other copy has saved the delete and made a new record, which this copy's unsaved delete is not of.
office move x C
create B/y
delete x
sync until receipt 2
user ben
clone
create C/x
