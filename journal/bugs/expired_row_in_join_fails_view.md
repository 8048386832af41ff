# A row that expired in a join fails its view later (open)

**Found by** an independent check of clients' records under faults, run by a model.

**How it shows.** A view divides by a column of readings that it joins to meters. A reading with 0 there has no meter, and expires. Then the meter is inserted.
The view gives `22012`, `DELETE` finds no row, and a replacement needs `forget_expired`. It takes no fault, and the last release has it too.

**Cause.** From reading: a join keeps expired rows. A hold begins only when the view fails, and does not bring back rows that had expired before.

**Not fixed.** No fix was tried. [The script](../../scripts/bugs/open/expired_row_in_join_fails_view.py) is an expected failure.
