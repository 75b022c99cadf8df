# Likewise for a value that the tablet has set since.
sync until table 1
office move x C
sync
open x search
sync
put x form unnamed
sync
put x b=large21
retry 1
