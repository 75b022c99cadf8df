append x log=v10
clone
append x log=v11; patch x bad=1
user ben
put x
withdraw 1
swap
