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
A binary form that sorts as bytes would have to forget that `1.0` is not written `1`, which PostgreSQL shows. `serde_json` checks a text, which is then split one level at a time, so numbers keep their digits.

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

PostgreSQL judges `arrays.sql`, `json.sql` and `payloads.sql` in `tests/generated/scripts`, as queries and as views after each write.
Other tests take the types through segments, a backup, Kafka and binary `COPY`.

The random generators have these types and [the calendars](calendars.md) too, in tests of their own. Mixing them into the older tests would have thinned those, and changed what each seed gives.

- **Statements** get nine more types, wherever a value can stand, with functions in `FROM`, `MERGE` and `WITH RECURSIVE`. The last four views stay, and are compared after each write.
  `jsonb` is two types there. One has `1.5` beside `1.50` and never becomes text, since a group may show either.
- **Views** keep their six columns. A step packs some into a document or an array, groups, joins or sorts by that, and unpacks it. So DataFusion can still judge them.

The first 13,800 comparisons found [one wrong answer](bugs/jsonb_agg_sorts_distinct_arrays_as_documents.md) and [lost parameters](bugs/unused_recursive_query_loses_parameters.md).
Wider defaults for `lag` then found [a refusal](bugs/lag_refuses_default_from_outer_row.md). A last 14,100 found [one needless error](bugs/json_beside_grouped_primary_key_fails.md).
Over 2,500 generated views found nothing.
Two alarms were the judges' own: their sort took the text `NULL` for a NULL, and DataFusion's analyzer, as the test runs it, has no `RANGE` frame over a uuid.

## What they cost

`scripts/time-payloads` gives milliseconds of CPU, on one node and on PostgreSQL 15, and compares the answers. These are the least and the most of three runs on four cores.
The machine was busy, and the runs before and after were minutes apart: PostgreSQL's own figures moved by up to a half between them, and those for 1,000 rows by more.
A document has about 110 bytes. `MERGE` and `WITH RECURSIVE` take a tenth of the rows. Views were not timed.

| | 1,000 rows | PostgreSQL | 2 million, before | after | PostgreSQL |
|---|---|---|---|---|---|
| sum of integers | 1.75 | 0–0.25 | 0–10 | 10 | 340–410 |
| uuid = | 1.75–2 | 0–0.25 | 20–30 | 20 | 320–400 |
| uuid distinct | 1.5–2.75 | 0.25 | 1520–1890 | 1200–1380 | 1150–1190 |
| uuid to text and back | 1.5–2.25 | 0.75–1 | 200–290 | 240–290 | 1250–1290 |
| jsonb ->> | 1.75–3 | 0.25–0.75 | 1100–1350 | 280–350 | 700–750 |
| jsonb #>> | 2.25–3.25 | 0.25–0.5 | 1590–1900 | 570–630 | 620–700 |
| jsonb @> | 2.75–3 | 0.25–0.5 | 1350–1840 | 400–450 | 500–650 |
| jsonb ? | 2.25–3 | 0.25 | 910–1080 | 340–350 | 440–510 |
| jsonb = | 2.75–5 | 0–0.5 | 4070–4400 | 2470–2970 | 470–540 |
| jsonb as a key | 4.25–5.75 | 0.75–1.25 | 4340–4690 | 2020–2430 | 1060–1610 |
| jsonb \|\| | 2.5–3.5 | 1–1.5 | 9160–9960 | 1400–1560 | 1780–2510 |
| jsonb - | 2.25–3 | 0.75–1 | 6790–7510 | 1310–1410 | 1280–1900 |
| jsonb_set | 2.75–3.75 | 1 | 9270–11130 | 1760–2180 | 1600–2220 |
| jsonb_typeof | 1.25–1.5 | 0–0.25 | 1020–1060 | 140–200 | 420–560 |
| jsonb_build_object | 3–3.75 | 0.75–1.25 | 2860–3520 | 2040–2440 | 1560–2030 |
| jsonb_array_elements | 7–7.75 | 1.75–2.25 | 2940–3550 | 2170–2450 | 2540–2940 |
| jsonb_agg | 4.25–4.5 | 1–1.5 | 920–1030 | 620–740 | 1380–1620 |
| json ->> | 2.25–3.25 | 0.75–1 | 1270–1400 | 760–880 | 1320–1660 |
| json to jsonb | 4–4.25 | 1.75–2.5 | 4600–5450 | 2810–3130 | 3430–3610 |
| array subscript | 1.5–2.25 | 0–0.25 | 80–90 | 80–110 | 510–560 |
| array = ANY | 2.5–3.25 | 0.25 | 500–560 | 500–650 | 480–550 |
| array @> | 2.5–3 | 0.25–0.5 | 560–610 | 630–660 | 690–720 |
| array && | 2.75–3.25 | 0.25–0.5 | 760–890 | 780–900 | 480–680 |
| array as a key | 3.75–4.75 | 0.75–1.25 | 1530–2010 | 1280–1580 | 660–920 |
| unnest | 5.25–6.75 | 0.75–1 | 150–200 | 140–220 | 1210–1550 |
| array_agg | 6.25–7.5 | 1.25–1.75 | 2880–3570 | 2550–3290 | 890–1270 |
| time | 2.25–2.75 | 0.25 | 80–100 | 90–110 | 450–520 |
| timestamp(0) | 1.25–2.75 | 0.25 | 20–30 | 20–30 | 470–510 |
| zone from a column | 2.5–3 | 0.5–0.75 | 370–400 | 370–470 | 1320–1540 |
| series by day | 5.75–6.75 | 1.5–2 | 1340–1510 | 1260–1490 | 2180–3220 |
| series by month | 6.25–6.5 | 1.5–1.75 | 1650–1730 | 1570–1760 | 2690–3090 |
| to_date | 1.5–2.75 | 0.25–0.5 | 150–190 | 140–150 | 680–760 |
| infinite times | 1.75–2.5 | 0.25–0.5 | 40 | 40–50 | 390–510 |
| lag with a default | 6–8.25 | 0.75 | 510–570 | 460–630 | 1780–2410 |
| WITH RECURSIVE | 9–11 | 0–0.25 | 70–110 | 40–70 | 140–170 |
| MERGE | 30–37.5 | 0.5 | 310–340 | 300–400 | 990–1110 |

**The worst gap was `jsonb`,** at up to ten times PostgreSQL's CPU. Three changes were measured in one build, each by the rows that it touches:

| cause | change | gain |
|---|---|---|
| Each operator had `serde_json` check a whole level again, and collected its members. | A stored document is valid, so `json/parts.rs` only finds where parts end. A search of a `jsonb` stops at its key. | `->>`, `#>>`, `@>` and `?` take a third or less. |
| An edit's result was read as a client's text is, down to each number. | Its parts are normal already. Only the edited level is sorted. | `\|\|`, `-` and `jsonb_set` take a fifth. |
| Reading a text rewrote every scalar, and a sort key copied texts by the character. | Plain scalars and texts are copied whole. | With the first, `=`, keys and casts take 50 to 65%. |

A wrong guess was that formatting hexadecimal digits made the keys of arrays slow. Writing them directly left `= ANY` and `&&` where they were.
The first measurement also flattered PostgreSQL, by up to three times: it counted one process while parallel workers did the rest.

**What is left.** `jsonb =` takes five times PostgreSQL's CPU, since it makes each document's whole key where PostgreSQL stops at the first difference.
A comparison of its own would be a new function in stored plans, and so a new format. An ordered `array_agg` takes nearly three times, and was not profiled.
On 1,000 rows PostgreSQL is always cheaper: the simplest query here costs 1 to 2 ms, and a `MERGE` 30, which includes the node's other work while it waits.
