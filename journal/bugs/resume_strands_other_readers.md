# RESUME left a view suspended that no one had suspended

**Found by.** An independent test of the lives of views and of transactions, run by a model.

**How it showed.** `RESUME` of one reader resumed its source too. The source's other reader stayed suspended, and the
command that its error named did nothing.

**Cause.** `RESUME` went up to the sources, and not down again to their other readers.

**Fix.** It no longer goes up: it is refused with `55000` while a source is suspended. The catalog now records which
views were suspended for their own sake. A reader goes on with its source unless it is one of those, or reads another
suspended view, which its error then names. `CREATE OR REPLACE` with the same query follows the same rule. Entries of
earlier formats keep their old outcome.

**Not taken.** Resuming the sources' other readers as well: [the sources may be
another's](resume_of_anothers_view.md).

**Cost.** Views are resumed from the bottom up, and one that was suspended itself needs its own `RESUME`.

**Test.** `a_view_runs_exactly_while_neither_it_nor_a_source_has_been_suspended`, and the random lives of views, whose
model now has this rule.
