# Both rows of a moved record are shown, and the app edits the new one.
patch y b=v4
sync until reply 1
user ben
put y a=v5
office move y B
sync until group 3
create B/y
