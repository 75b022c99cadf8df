split A
office delete x
create x @q
needs C A:qr B
sync until group 1
retry 1
patch x a=v1
