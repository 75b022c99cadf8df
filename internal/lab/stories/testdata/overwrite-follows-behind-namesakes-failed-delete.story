# The overwrite saw its record, so it is no create that the failed delete would keep from following.
delete B/x
user ben
put x
office move x B
put x overwriting
delete x
