# The form is for a new record, and the office's arrives first.
open z select
office create A/z a=o1 b=o2
sync
kill
create z a=v1 form unnamed
