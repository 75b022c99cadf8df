# An edit that has followed its record stays in view when the record moves back.
office move y B
patch y a=v2
sync until group 1
user ben
office move y A
sync
