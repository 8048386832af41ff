# A new view kept a part of a large statement

**How it showed.** A [spooled](../large-statements.md) `INSERT` brought 400,000 rows that had already expired. A view that was created while it was applied counted 152,192 of them, for good.

**Cause.** We had reasoned that a fill gets each piece either as history or as a change. But it leaves expired rows out of history, and takes them as changes.

**Fix.** No fill starts while it would rest on a table with a retention to which a spool is being applied. The rule is where fills start, and not where statements are logged,
so it also covers one that was logged earlier, or starts over.

**Test.** `a_view_that_is_created_meanwhile_has_no_part_of_a_large_statement_whose_rows_had_expired`.
