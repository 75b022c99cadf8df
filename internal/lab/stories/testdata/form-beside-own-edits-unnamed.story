# The tablet's own edits are no rivals, even once they have been downloaded.
open x get
patch x a=v1 unnamed
sync
put x a=v2 form unnamed
delete x unnamed
