# An overdue request passed `tablets review`

**Found by** an independent tester (a model), by reading.

**How it showed.** A tablet that was named for review returned when its request had had no verdict for a month. The request was listed, and also reached PostgreSQL.

**Cause.** The store sends such a request again, in a call with the present time and a new number. Either made it pass for new work.

**Fix.** That call has the request's own time, and is not made while a restored cluster is being offered the first.

**Cost.** None. As for other unsent calls, a clock that was far ahead still dates it wrongly.

**Test.** `TestAnOverdueRequestDoesNotPassTheReviewOfItsTablet`.
