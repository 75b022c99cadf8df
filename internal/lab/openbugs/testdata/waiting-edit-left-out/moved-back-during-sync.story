patch x b=1
office move x C
sync until group 1
user ben
sync until reply 1
office move x A # trigger
