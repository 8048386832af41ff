# An upgrade from 0.1.0 read a view's text in another way, and left the view wrong

**Found by** an independent test of upgrades, run by a model.

**How it showed.** 0.1.0 had a view of `ts + interval '2' hours`. After the upgrade old rows had two hours and new ones two seconds, and deleted rows stayed.
A view of `(SELECT ... OFFSET 1) LIMIT 1` read another operator's state. Neither was listed as outdated.

**Cause.** A cohort of format 1 has no stored graph, so one is made from the text. The new parser takes `hours` for a column's name, as PostgreSQL does, and joins the clauses
of the two queries. The review compared two plans that both came from that parser.

**Fix.** The parser's mode for format 1 reads both as 0.1.0 did. So the state gets its own graph, and the review sees that the view has changed. It is then filled again, or listed if it has history.

**Not chosen.** Parsing such texts with `sqlparser`, as 0.1.0 did. The binder no longer takes its trees for intervals and keyword syntax.

**Cost.** A view that is filled again has what its text means today, which for a bare `interval '2' hours` at the end of an item is two seconds.

**Test.** `a_view_of_format_1_is_read_as_its_release_read_it` (sql). It was not run without the fix. The finder's script was run on real upgrades, with the fix, and so were [other spellings](upgrade_suspends_cohort_over_old_syntax.md) with and without it.
