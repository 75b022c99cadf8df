# A create that has followed a redirect is found again when a second restore brings that back.
backup 1
user ben
needs B:qr C A
office move y B
sync
backup 2
create y a=v2
sync
user ana
restore 1
sync
restore 2
