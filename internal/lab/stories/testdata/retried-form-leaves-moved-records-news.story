# The put may have left log as its form showed it, so its retry must not take the office's append away.
open x get
office move x B
office append x log=o13
sync
put x form unnamed
sync
retry 1
