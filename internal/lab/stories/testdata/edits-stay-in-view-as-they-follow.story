# Waiting edits stay in view while an earlier one follows their record.
append y log=v1
user ben
patch y -a
office move y B
sync
put y
office move y C
sync
user ana
sync until upload 2
patch y a=0
sync
sync
user ben
sync
user ana
sync
