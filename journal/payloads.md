# JSON and arrays as values

**This is a design: its code is not in the tree yet.** It was written and compared with PostgreSQL 15, but not finished. It has not been timed, nor tried with Kafka, backups or flushed segments.

Arrays used to be faked by rewriting SQL, once for list parameters and once for `pg_catalog`. They are now Arrow lists of one dimension, and both rewriters are gone.

**`jsonb` is PostgreSQL's normal text.** It goes out unchanged, compresses as text does, and Parquet readers understand it. The price is a scan of the value for each operator.
A binary form that sorts as bytes would have to forget that `1.0` is not written `1`, which PostgreSQL shows.

**So equality is not that of bytes.** Wherever a `jsonb` or an array is compared, sorted or grouped, the binder puts a sort key beside it (`functions/sort_key.rs`).
Neither DataFusion nor the views' operators know about the types. Storage compares bytes, which is why neither can be a primary key.

**A function that gives rows makes an array, and one operator unnests it.** In a view that is `Expand`, which has no state: a retraction expands to the retractions of its rows.

**`MERGE` is a join and a `CASE`.** It gives the rows that an `UPDATE` gives, each with its step, so it shares that statement's conflicts and retries.

**`WITH RECURSIVE` runs a distributed query for each round**, and keeps the rows on the gateway. That suits a hierarchy of assets. It does not suit counting to a million.
Views refuse it: retractions in a cycle need iteration within an epoch.

PostgreSQL judges all of it, as queries and as views, in `tests/generated/scripts` and `tests/generated/payloads.rs`.
