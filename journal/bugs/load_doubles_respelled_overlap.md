# A path's next edition doubled a few rows that it spelled otherwise

**Found by.** An independent test of clients and connectors, run by a model.

**How it showed.** A file kept 20 of its 5,000 rows, with `2.50` for `2.5`. They were loaded again in three of five tables. The same test saw
intervals doubled that CSV gave as `1 days 00:00:00` and Parquet as 24 hours.

**Cause.** The large sample of a path's last load had only the rows as they were spelled. Equal intervals had several forms.

**Fix.** That load's [large sample of values](load_doubles_excerpt.md) is read with it. In the hash of a row's values, each 24 hours of an
interval count as a day.

**Cost.** One more read for a path that has been loaded before.

**Test.** `one_row_of_a_path_is_known_in_another_spelling` in `tidemark/tests/commands/files/counting.rs`.
