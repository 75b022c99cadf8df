# The add's receipt says that the record has left B, so the saved move shows it there no more.
move y B
move x C
sync until receipt 1
add y n=300
cut
office move y A
sync until group 2
cut
sync until reply 2
