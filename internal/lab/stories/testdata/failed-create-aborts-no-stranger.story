# Only one copy has learned where the create would go, and both must still save the second move.
move y C
create A/y; create z
move y B
clone
