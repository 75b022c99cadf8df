# A waiting create is shown in its own region if the record that had left it has been deleted.
delete x
office move x B
office delete x
create x
user ben
