# The sync has learned where the record is before it is deleted and made again on its old row.
split A
office move y C
patch y -s
user ben
sync until group 2
delete y; create y
