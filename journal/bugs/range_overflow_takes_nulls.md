# A RANGE frame that passed its key's type took in NULLs

**Found by.** An independent test of answers against PostgreSQL, run by a model.

**How it showed.** A `smallint` of 32000 with `1000 FOLLOWING` counted the rows whose key was NULL. An infinite offset
gave `-Infinity` an empty frame.

**Cause.** DataFusion adds in the key's own type, and on overflow goes to the partition's edge.

**Fix.** An integer key is measured as `numeric(20, 0)`, where no sum overflows. An offset that can overflow even so,
or is infinite, is [measured by us](range_of_days_ignores_zone.md).

**Not taken.** Widening to `bigint`, which overflows too.

**Cost.** A view stores the wider key too. The digest in `what_blocks_carry_is_stored_as_in_format_2` changed for that
reason alone: with integer keys left as they were, it was the old one.

**Test.** `query_ranges.slt`, whose answers come from PostgreSQL 15. The old binary gives other answers to these
statements.
