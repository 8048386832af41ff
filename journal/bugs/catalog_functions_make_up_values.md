# Sizes were NULL, and other functions of the catalog made values up

**Found by.** A model that used Tidemark as a new user would, and then by reading those functions.

| how it showed | fix |
|---|---|
| `pg_size_pretty(pg_total_relation_size(t))` was NULL. | [The replicas are asked.](../rare-sql.md#sizes) |
| `pg_table_is_visible` and `pg_type_is_visible` were true of any number. | They are NULL for what does not exist. |
| `pg_encoding_to_char` gave `UTF8` for any number. | Others are refused. |
| `current_setting` of an unknown name was NULL, unless the name was a constant. | It fails, though with `22P02`. |
| `pg_get_userbyid` of an unknown role, `to_regtype` of a computed `int` or `varchar(10)`, and `numeric_precision` of integers and floats were NULL. `0::regclass` was `0`. | They have PostgreSQL's values. |
| `to_regclass` was NULL for `information_schema.tables`, and for `PUBLIC."t"`. | A constant is parsed as a name. The first is refused. |

**Cause.** Each was written for the one query in which a tool uses it.

**Test.** `sizes.slt`, the end of `rare_sql.slt`, and `test_sizes_are_listed` for psql.
