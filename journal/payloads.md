# JSON, arrays and uuids as values

A metering team lands events as JSON, and four of its 38 statements needed these types. Arrays were faked by rewriting SQL, and there was no JSON.
[The manual](../docs/types.md#json-and-arrays) says what there is now.

## What holds them

The engine finds a value's SQL type from its Arrow type, so each needed one of its own. Each has one module in `sql/src/value`.

| type | in Arrow | in a segment | passed over |
|---|---|---|---|
| `uuid` | 16 bytes | The same | |
| `jsonb`, `json` | A struct of one text, named for the type | Plain text | `LargeBinary` would serve only one of the two. A slice of `BinaryView` is sent with all its buffers. |
| an array | A list | Parquet's list | A tagged text would have spared storage any change, but `unnest` and Flight's clients want lists. |

**`jsonb` is PostgreSQL's normal text.** It goes out unchanged, compresses as text does, and Parquet readers understand it. The price is a scan of the value for each operator.
A binary form that sorts as bytes would have to forget that `1.0` is not written `1`, which PostgreSQL shows. `serde_json` checks a text and splits one level at a time, so numbers keep their digits.

**So equality is not that of bytes.** Wherever a `jsonb` or an array is compared, sorted or grouped, the binder puts a sort key beside it (`functions/sort_key.rs`).
Neither DataFusion nor the views' operators compare the types themselves. Storage compares bytes, which is why neither can be a primary key.

## What was not written again

**`array_agg` and the aggregates of JSON are `string_agg`** of their elements' texts, read back as an array. That aggregate already has a split among nodes, a limit on memory,
a rule for ties, windows, and a form in views. DataFusion's `array_agg` would have needed each again. The price is that every value is written and read once as text.

**A function that gives rows makes an array**, and [the operator of series](calendars.md) unnests it.

## What is still rewritten

`pg_catalog` held arrays as texts with a control character between the elements. It now has real ones. Only `indkey` and the other vectors stay texts,
since they count from zero and print with spaces. They become arrays where a query subscripts them.

The first design also deleted the rewriting of `id = ANY($1)` into a list of parameters. It stays, for a parameter that has no other use.
A list is looked up by key, prunes scans, and can follow `LIKE`. An array is compared row by row.

## How it is checked

PostgreSQL judges `arrays.sql`, `json.sql` and `payloads.sql` in `tests/generated/scripts`, as queries and as views after each write. They are written by hand: the random generators do not make these types.
Other tests take the types through segments, a backup, Kafka and binary `COPY`.
