delete y if:a
create y
withdraw 3
retry 1
