# Saving the form does not bring the record back.
open x search
office delete x
sync
put x a=v1 form unnamed
