# A put leaves alone the fields of a record that the store holds but does not show.
needs A:qr C
create x
reopen
put x
