# Small wrong answers to clients

**Found by.** An independent test of clients and drivers, run by a model.

**How it showed.** The catalog dropped the precision of `timestamp(p)` and `time(p)`. `COPY TO` and then `COPY FROM` lost a U+FEFF at the start of the first value. `/sql` did not mark `DROP SCHEMA` as saved, and saved it after a query that would have failed beyond `max_rows`.

**Cause.** A time's digits are kept apart from its type, and `pg_attribute` did not read them. `COPY FROM` drops a byte-order mark. `/sql` did not [know `DROP SCHEMA` for a change](adbc_drop_schema_is_not_rolled_back.md).

**Fix.** `atttypmod` gives the digits. `COPY TO` escapes or quotes a first value that begins so, which any reader undoes. Files with a real mark still load.

**Cost.** That one value's bytes differ from PostgreSQL's.

**Test.** `the_catalog_joins_every_column_with_its_type`, `copy_brings_back_a_text_that_begins_like_a_byte_order_mark` and `dropping_a_schema_is_a_change_like_any_other`. The tester's script fails on 0.3.0 and holds now; these were run only with the fix.
