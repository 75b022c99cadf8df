# A delete meets the fields of a record that the store holds but does not show.
needs C B
create y
delete y; patch y a=v2
delete y
