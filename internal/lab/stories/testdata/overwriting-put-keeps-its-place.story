# A put that brings a deleted record back gives it the place that its author saw.
office delete y
put y overwriting
