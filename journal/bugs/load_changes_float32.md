# `load` changed a whole 32-bit float

**Found by.** An independent test of clients and connectors, run by a model.

**How it showed.** Parquet's float 123456792 became 123456790 in columns of `double precision` and `numeric`.

**Cause.** The value passed through the shortest text that gives the same 32 bits. Only integer columns had been spared that.

**Fix.** Above 2²⁴, where every such float is whole and its shortest text may be another integer, it is written with all its digits.

**Not chosen.** Widening every value, which makes `0.1` into `0.10000000149011612`. The same rows in CSV, or in a load by an earlier
release, would no longer be recognised, and so be doubled.

**Cost.** That does hold for the rows with such large values. The unchanged file is refused, but a grown one may not be known.

**Test.** `each_other_type_of_parquet_loads_exactly_or_is_refused_by_name` in `tidemark/tests/commands/files/identity.rs`.
