add x @p n=5
backup 1
restore 1
office patch x @r n=20
