# An error quoted a row that a view hides

**Found by** a model that did a metering team's work.

**How it showed.** A tenant could read only a view that joins notes to its own meters. `WHERE body::int > 0` failed with the text of another tenant's note.

**Cause.** The view's query is written out where it is named, and the reader's condition was moved below the join.

**Fix.** For a reader who may not read a view's sources, each of its columns goes through a call that no condition is moved past. Conditions that cannot fail, and the hints of joins, still pass, unless the column itself is computed by something that can fail. A view that hides no row gets no barrier. The same holds where a materialized view is read by its query.

**Not chosen.** An option, as in PostgreSQL, would leave the default unsafe. A node of its own in the plan would not be known to the nodes of 0.4.0, which run its fragments.

**What is left.** A query's time, and the counts of `EXPLAIN ANALYZE`, depend on hidden rows.

**Cost.** Behind a barrier, groups by the shard key are exchanged again. That was not timed.

**Test.** `slt/roles_barriers.slt`.
