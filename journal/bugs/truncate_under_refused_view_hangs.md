# TRUNCATE never ended under a view whose query is now refused

**Found by.** An independent test of the operator's tools, run by a model.

**How it showed.** After an upgrade from 0.1.0, `TRUNCATE` hung, the table's sound view was suspended, and no view
could be created anywhere.

**Cause.** The refused view runs only under its stored graph. `TRUNCATE` put it into a new cohort, which could not be
planned. All members of that were suspended, and its fill never ended. Merges and new views could take such a view
along too.

**Fix.** `Catalog::refusal_to_fill` says which views cannot be filled. `TRUNCATE` deletes the rows instead, or gives
`55000` if history from them would stay. Merges and new views take along only views that are current. After `recover`,
a refused view is suspended alone. And a fill that cannot be planned, for any reason, is given up after its first
epoch.

**Cost.** Under such a view, `TRUNCATE` has the limits of a correction.

**Test.** `a_view_whose_query_is_refused_is_never_filled_again`, and
`a_truncation_fails_and_nothing_else_changes_if_its_views_cannot_be_planned`.
