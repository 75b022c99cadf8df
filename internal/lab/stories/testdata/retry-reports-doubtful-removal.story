# The first put may have been made before the add was downloaded. Its retry must not drop the removal in silence.
office add x n=700
sync
put x -n unnamed; create z bad=1
sync
retry 1
