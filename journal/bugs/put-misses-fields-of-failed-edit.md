# A put did not give its record the fields of an earlier edit that had failed

**Found by** the random stories.

| Seed | How it showed | Cause | Fix |
|---|---|---|---|
| 8051072, 8060034 | A retried put left out a value, with no problem | It had failed before the edit that it had left the field to | Such an edit also leaves its fields to the puts among the problems |
| 8070624 | A retried create kept the fields that its failed delete was to remove | Only named fields were inherited | So are those of a delete's or an overwriting put's outline |
| 8043630, 8064211 | The first of two puts took over a failed add's sum, and the second left that in place of its own | Any change of the copy counted as hiding the sum from the second | Only a removal does |
| 8039435 | A put repeated a parked append | It had taken the list over from a later append, which had failed first | It gives the field back |

**Cost.** One indexed query of the problems for each record with a failed edit.

**Tests.** The stories `retried-put-inherits-from-later-withdrawal`, `retried-put-inherits-from-later-failure`, `retried-create-removes-what-its-delete-did-not`, `second-put-sets-sum-that-it-saw` and `put-gives-back-list-of-parked-append`.
