# The first receipt names C, but the sync has found the record in B. The create there depends on the condition, which cannot follow.
patch y s=1; patch x a=1
delete x; patch y s=2 if:a
office move y C
office move y B
sync until upload 3
create y
