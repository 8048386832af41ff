# A replacement that swapped two tables changed nothing

**Found by** an independent test of views, run by a model.

**How it showed.** `CREATE OR REPLACE` turned `exports a JOIN imports b` into `imports a JOIN exports b`, and succeeded. The view went on giving -7 for 7. Names that differ only in digits or in their schema needed no aliases.

**Cause.** A view is kept if the new query has the same set of sources and an equal plan. DataFusion compares scans by alias and columns, and not by what they read.

**Fix.** `mean_the_same` in `views/src/lineage.rs` also compares the id that each scan reads, subqueries included.

**Other ways and wrong guesses.** Naming scans by their tables' ids would mend every comparison of plans. It was not built, since it changes what the binder gives to all views.

**Cost.** None. 0.3.0 left no trace of a replacement that it ignored, so users must repeat theirs.

**Test.** `a_view_equals_its_replacement_wherever_that_puts_tables_with_the_same_columns` crosses six forms with three kinds of pairs, and `a_view_with_history_gains_no_column_together_with_other_tables` tries an heir (`tidemark/tests/keeping/lineage.rs`). Both failed without the fix.
