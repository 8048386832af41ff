# A row that expired in a join fails its view later (open)

**Found by** an independent check of clients' records under faults, run by a model.

**How it shows.** A view divides by a column of readings that it joins to meters. A reading with 0 there has no meter, and expires. Then the meter is inserted.
The view gives `22012`, `DELETE` finds no row, and a replacement needs `forget_expired`. It takes no fault, and the last release has it too.

**Cause.** From reading: a join keeps expired rows. A hold begins only when the view fails, and does not bring back rows that had expired before.

**Designs not built.** Ignoring the error needs the row's time, which a join keeps only if the view reads it, and would give a view fewer rows than it was given without a word.
Letting `DELETE` find the row in the join needs all its columns there. Holding every stream under a join that can fail would end its retention. A view with a retention
of its own could drop the late pair before it computes it, but its expressions would then need clocks that stop as those of stored rows do. That mends only such views.

**Not fixed.** None of those was tried. A view with a retention no longer fails if it has the join to itself, as [its expired rows meet no change](../expiring-joins.md). In the script it shares the join with one that has none. [The script](../../scripts/bugs/open/expired_row_in_join_fails_view.py) is an expected failure.
