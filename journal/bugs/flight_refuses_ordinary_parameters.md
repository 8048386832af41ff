# Flight SQL refuses some ordinary parameters (open)

**Found by** an independent test of the clients, run by a model. [A script](../../scripts/bugs/open/flight_refuses_ordinary_parameters.py) shows it.

**How it shows.** Over ADBC, `round(x, $1)`, `left(s, $1)` and `ntile($1)` refuse a Python integer, and `= ANY($1)` refuses a list. Nothing is changed.

**Cause.** Python's integers travel as 64 bits, so the statement is bound again for a `bigint`, which PostgreSQL refuses there too. Arrow's lists are not read as parameters.

**Not fixed.** No fix was tried.
