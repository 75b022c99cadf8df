# The record leaves C after that table has come, so the table must come again before the edit goes back to A.
patch x b=v1
office move x C
sync until group 1
user ben
sync until reply 1
office move x A
