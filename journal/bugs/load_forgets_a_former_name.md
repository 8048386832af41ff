# `load` forgot a column's former name

**Found by.** An independent test of [the first fix](load_after_rename_wipes_a_column.md), run by a model.

**How it showed.** A column was renamed, and its stream truncated. With `--skip-extra-columns`, a file with the old header then left it NULL. So it did if only an earlier release had loaded under that name.

**Cause.** Former names were taken from the records of loads. `TRUNCATE` removes those, and earlier releases recorded no names.

**Fix.** They come from the catalog, which has kept them for sources since 0.3.0. The listing beneath `pg_attribute` now shows them.

**Cost.** A field that was skipped on purpose now fills a column that once had its name. A stream then refuses the files that it has loaded without those values.
A node of 0.3.0 shows no former names, so a load through one [has only those of the records](load_through_older_node_wipes_a_renamed_column.md).
The catalog does not date a drop. If a column takes the name of a newer one that was dropped, and is renamed again, that name counts as the dropped one's.

**Test.** `a_former_name_is_known_without_a_record_of_it` and `a_name_means_the_column_that_has_had_it_last` (`tidemark/tests/commands/files/altered.rs`), which failed without the fix.
