# The copies fail the first call in different ways, so their drafts of the last one differ. The office must list it once.
office delete x
create x
move x B
add x n=700
clone
sync
put y
