# A record has changed groups, and only the new one has arrived. It can be edited as it is shown.
split A
office patch x @r
sync
patch x a=v1 @p
sync until group 1
cut
patch x b=v2
put x -n
