# An upgrade from 0.1.0 grouped a view's text in another way

**Found by** an independent test of upgrades, run by a model.

**How it showed.** A view kept deleted rows after the upgrade, and was not listed as outdated. 0.1.0 had read `b IS DISTINCT FROM c IS NULL` as `b IS DISTINCT FROM (c IS NULL)`,
and `NOT EXISTS (...) IS NULL` as `(NOT EXISTS (...)) IS NULL`.

**Cause.** The parser's mode for format 1 grouped these as PostgreSQL does, so the old state got another graph, [as with intervals](upgrade_reads_old_view_otherwise.md).

**Fix.** That mode groups both as 0.1.0 did.

An item such as `'a'`, with `'b'` on the next line, was a text with an alias in 0.1.0, and was one text in that mode. It now ends with its line, as
`a_text_of_format_1_ends_with_its_line` (views) shows. Any other grouping that differs [fences its cohort](../fences.md).

**Test.** `a_view_of_format_1_is_grouped_as_its_release_grouped_it` (sql). Only the finder's script was run without the fix.
