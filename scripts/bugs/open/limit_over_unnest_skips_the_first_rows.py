"""LIMIT over `unnest` of a long series gives rows from its middle.

Promise: accepted SQL means what it does in PostgreSQL.
Trigger: a select list unnests an array for each of 1.5 million numbers, with LIMIT and no ORDER BY.
Right: the first rows of the series, as PostgreSQL gives them. SQL itself promises no order here.
Control: the series has 1,500 numbers.
"""

from cases import Case, judge

QUERY = "SELECT unnest(ARRAY[i, -i]) FROM generate_series(1, 1500000) AS i LIMIT 4"
judge([], [Case(f"try {n}", QUERY, ("1500000", "1500"), "1, -1, 2, -2") for n in range(1, 11)])
