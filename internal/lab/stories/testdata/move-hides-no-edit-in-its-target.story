add x n=300
delete x
create B/x
move x A
withdraw 2
