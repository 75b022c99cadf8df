# The other copy has deleted the record. The first put has no receipt here, which must not bring the second back.
backup 1
user ben
put x b=large5
put x overwriting
sync
user ana
restore 1
clone
delete x
