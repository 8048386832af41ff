# Reading from Kafka

**This is not built yet.** There is no `CREATE SOURCE`, no `ingest` crate, and no Kafka library among our dependencies. Only `scripts/with-kafka` exists.
The libraries and Kafka's behaviour were tried with throwaway programs. The design was read against our code, and has never run.

## The problem

Users' readings are in Kafka. Today they must run a consumer of their own, with its failover, its schemas and its bad records. The aim is that
this counts each record once, through any fault, at 254,000 records a second for a core, which is 3.9 µs for each:

```sql
CREATE SOURCE meters INTO readings FROM KAFKA (brokers = 'k1:9092', topic = 'readings', format = 'json');
```

## A broker to test against

| option | why |
|---|---|
| tansu 0.6.0 | It cannot end a transaction. Its memory store skips rows when a read starts inside a batch. |
| librdkafka's mock | `read_committed` shows aborted and open rows. |
| Apache Kafka 4.3.2, from Maven's jars | Taken. It is 44 MB, and a run takes 6 s, or 15 s with the download. |

```sh
scripts/with-kafka bash -c 'echo $TIDEMARK_KAFKA; $TIDEMARK_KAFKA_CONTROL kill; $TIDEMARK_KAFKA_CONTROL start'
```

The script's first lines list its variables. Python's `confluent-kafka` read through all four listeners and all three SASL mechanisms,
committed and aborted transactions, and found its records again after a `kill` and a `stop`. One broker cannot show a change of leader. CI does not run the script.

## The client

CPU of the whole process for a fetched record, in ns, as the median of three runs and their range. Each run reads a million JSON records of 105 bytes
from one partition, written in batches of up to 1,000. These are development builds, with libraries at `opt-level = 2`, on 32 cores
with a load of about 55. Trust the order more than the figures.

| library | uncompressed | gzip | snappy | lz4 | zstd |
|---|---|---|---|---|---|
| `rdkafka` 0.40.0, with `check.crcs` | 906 (444–958) | 1,191 (895–1,344) | 516 (494–1,028) | 1,029 (987–1,073) | 1,188 (1,103–1,285) |
| `rskafka` 0.6.0 | 302 (239–316) | 673 (544–790) | 278 (223–310) | 576 (482–674) | 565 (536–727) |
| `krafka` 0.28.1 | 264 (178–309) | 384 (380–406) | 199 (187–216) | 366 (245–400) | 474 (427–711) |
| `kafka-protocol` 0.19.0, on a bare socket | 130 (112–145) | 196 (185–243) | 129 (126–152) | 156 (152–164) | 181 (160–198) |

In an earlier set of runs, lz4 took `krafka` 222 ns, and 403 with TLS and SCRAM. It took `rdkafka` 988 and 1,044.

| | `rdkafka` | `rskafka` | `krafka` | `kafka-protocol` |
|---|---|---|---|---|
| Needs only Rust and a C compiler | **No:** `make`, and OpenSSL for TLS and SCRAM | Yes | Yes | Yes |
| `read_committed` | Yes | **No:** it fails at a transaction's marker | Yes | Ours to write |
| TLS, PLAIN, SCRAM-SHA-256 and -512 | Yes | Not tried | Yes | Ours to write |
| Idempotent producer | librdkafka's, tried from Python | **No** | Yes | Ours to write |
| Reads on after the broker is killed | Yes | Not tried | Yes | Ours to write |
| Upkeep | One or two releases a year | Leaves transactions out on purpose | 13 releases from August to October 2026, many of them breaking | Generated from Kafka 4.4's schemas |

`samsa` 0.1.8 was not tried.

**We take `krafka`,** the only one that meets every need. It uses `rustls` and `ring`, as we do, and adds ten crates to our lock file.

It is young. Its changelog mends a filter that could show aborted records in 0.17, and records lost by a dropped `poll` in 0.27. So it got two harder checks:

- Four producers, one for each compression, interleaved 135 committed and 120 aborted transactions, of 17,958 records in all. From offset 0 and from 11
  random ones, it read exactly the committed records, as librdkafka did.
- Its producer sent 10,000 records through a `kill` of the broker. Each was there once, in order. librdkafka also read what it wrote in each compression.

Pin its exact version, keep it behind one module, and make those two checks tests. It supports only Kafka 3.9 and later, though a plain read from 3.6.2 worked.
If it fails us, fetch with `kafka-protocol`. That halves the CPU, but leaders, retries, SASL and the filter for aborted records are then ours to keep.

```rust
let consumer = kafka.consumer_without_group()
    .enable_auto_commit(false)
    .auto_offset_reset(AutoOffsetReset::None)
    .isolation_level(IsolationLevel::ReadCommitted)
    .max_poll_records(10_000)
    .max_buffered_records(100_000)
    .initial_offsets([(TopicPartition::new(topic, 0), from)])
    .build().await?;
consumer.assign(topic, vec![0]).await?;
```

That is what was measured. Also turn off `metrics_push`, and set `fetch_max_bytes` and `max_decompressed_size` from the memory budget.

## What Kafka does

| case | what was seen | so a source must |
|---|---|---|
| Aborted transactions | Of offsets 0 to 9, only 0, 1 and 6 came. The position was then 10. | End a write's range at the position, not after its last record, or lag never reaches 0. A write may have no rows. |
| An open transaction | It hid a later plain record too, until it committed. | Count lag to the last stable offset. |
| A start inside an aborted transaction, or inside a batch | The right records came. | Nothing: a write may end anywhere. |
| Compaction | Of offsets 0 to 6, only 2, 4, 5 and 6 came, with no error. | Never take a gap for a loss. |
| An offset that the broker has dropped | An error from each client. `krafka` says only `no offset and no reset policy`. | Stop, fetch the first offset, and name the range that is lost. |
| Offset 50, in a log that ends at 10 | An error from `rdkafka`. **`krafka` moved to 10, and returned none.** | Stop if a position or a record is ever below what is saved. |
| A topic is deleted and made again while it is read | An error from `rdkafka`. **`krafka` read the new one from 0, and returned none.** | The same. |
| The same while no one reads, and the new topic has passed the offset | **All three clients skipped its first three records, with no error.** | Store the topic's id, and compare it. |
| Partitions are added | `describe_topics` shows them. | Read each from offset 0. |

We had guessed that turning the offset reset off makes every such case an error. It does so only for dropped offsets.

`krafka` cannot be told which id to fetch from. Its `describe_topics` did show the new id, for 0.23 ms of CPU a call, so ask after a fetch and before its write.
A broker with stale metadata could still give the old id. The protocol itself has no such window: a fetch by the old id, through `kafka-protocol`, got `UNKNOWN_TOPIC_ID`.

Nor can `krafka` be given a leader epoch to start from. So a log that an unclean election cut, and that grew again while no one read it, would look whole.
Records do carry their leader epoch: save the last one's, and read that record again at a start. This is untried, and needs several brokers.

## Decoding

A million records of six fields (two integers, a timestamp, two floats and a short text), fed one at a time and flushed every 8,000. Three runs, built as above.

| library | bytes | ns for a record |
|---|---|---|
| `arrow-avro` 59.3.3, with the schema registry's framing | 37 | 45, 71, 73 |
| `arrow-json` 59.3.3 | 105 | 288, 416, 427 |
| `serde_json`, only into borrowed keys and `RawValue`s | 105 | 249, 253, 266 |

**`arrow-avro` suits.** Leave out its default features, which are for files. It has no client for a registry, and takes its schemas when it is built, so a new schema id needs a new decoder.
A record that is cut short gives no error: `decode` takes fewer bytes than it was given, and `flush` then fails for the whole batch. So check that each record is taken whole and
adds one row. If not, reject it and decode the others afresh. Unions, decimals and changes of schema were not tried.

**`arrow-json` does not suit,** though it is quick enough. It gives wrong values with no error:

| records | column | result |
|---|---|---|
| `{"a":1.9}` | `int` | 1 |
| `{"a":1.999}` | `numeric(10,2)` | 1.99 |
| `{"a":1e999}` | `float8` | Infinity |
| `{"a":1800000000}` | `timestamptz` | Half past midnight on 1 January 1970 |
| `{"a":1` and then `2}` | `int` | One row, of 12 |
| `{"a":1}{"a":2}` | `int` | Two rows |
| `{"a":1}` and then `{"a":"x"}` | `int` | The batch fails, and the error does not say for which record. |

Split each record with `serde_json`, as `load` does, which refuses the cut and the doubled ones. Give each value's text to `ColumnReader`, so that a source, `COPY` and `load`
agree on every value. That second step was not measured. Fetching and splitting take about 0.6 µs of the 3.9.

## Where offsets live

| option | why |
|---|---|
| In Kafka's consumer group | They would not commit with the rows, or be in a backup. |
| As names of writes | Names expire, and a consumer that restarts cuts other batches. |
| In a keyed table, as `load` does | Every write would wait for an epoch. |
| One next offset, in the region | The first plan. But `recover` can take a write back while a later one stands, and one number cannot show that hole. |
| The saved ranges, in the region | Taken. It is one range unless `recover` has made a hole. `names.rs` keeps such ranges already. |

1. The catalog has the source: an id that is never used again, its table, its options, the topic's id and the offsets to start from.
2. A Kafka partition is a producer, so `Node::region_of` gives it one region. The node that leads that region reads it. No consumer group is needed.
3. `storage::Header` gains the source, the partition and the range `[from, to)`. That is a change of format.
4. `Tail::save` checks the token first, as now. It then refuses a write whose range does not begin the first unsaved stretch, or runs past its end, with a new `Outcome` that names
   that stretch. So two nodes that both read a partition cost only work, and an empty write asks where to start.
5. A guarded write's range is saved in `Tail::settle`, as its name is. Until then the partition's next write gets `Undecided`.
6. Rejected records are rows of a second table, in the same write.

| under | the offsets |
|---|---|
| A kill | They are in the entry that saves the rows, and in the checkpoint beside `Dedup`. The next leader asks, and goes on. |
| A fill | Are untouched. A fill reads the table, never the topic. |
| Expiry | Never expire. They go with `DROP SOURCE`, after which the region refuses that id. A record that arrives expired is saved like any such row. |
| `TRUNCATE` | Stay, so the topic is not read again. Here a source differs from `load`. To read it again, drop the source and create it. |
| Backup | Are those at the epoch's cut, not the newest, and without the writes that it rejected. `WatchNames` and `Tail::names_at` do that for names. The backup holds the source's password, which its manual must say. |
| Restore | Go to their regions in the new cluster, as in `adopt_names`. Sources wait while `Catalog::is_restoring`, then read what came after the backup, or stop if Kafka has dropped it. |
| `recover` | A lost write's range is lost with it. `Rewind` removes the range of a write that it takes back, as it does the name. The source reads the holes again. |
| `recover`, if it fences the table | The source waits for `ACCEPT`, since rows that had moved home may outlive their range, and would count twice. For a keyed table it forgets all ranges after the first hole, so that changes come in order. |

## The `ingest` crate

It comes after `sql`, for `ColumnReader`, and before `node`. It turns bytes into a `Write`, and knows no network, so the Kafka client and the registry's go in a crate of their own.

| code | what becomes of it |
|---|---|
| `gateway/src/copy`: `Decoder`, `binary.rs`, `delimited.rs`, `options.rs` | Moves. `delimited.rs` needs `quote` and `unescape` from `gateway`'s `statement`, and the tests need its `parse`. `encode.rs` stays. |
| `widened` in `gateway/src/connection/write.rs`, and the count in `late_rows.rs` | Move. `unsaved.rs` is about transactions, and stays. |
| `Members` in `tidemark/src/files/json.rs`, and the matching of names to columns in `table.rs` | Move. `Members` must borrow its keys: it makes a `String` of each. |
| The rest of `tidemark/src/files` | Stays. It is about files and their ledger. |
| `WriteBuilder` | Stays in `storage`. |
| New | Avro, Debezium's envelope, and setting one bad record aside. `Decoder::decode` and `WriteBuilder::check` fail a whole batch. |

## Still unknown

- Kafka's partitions will not match `shard_by`, so nearly every row is a stray, and a lookup asks every region that has strays. Measure that, and the moves, at full rate.
- A topic with fewer partitions than we have regions uses only some of them, and a hash may put two busy partitions in one.
- Whether `recover` fences a stream in every case where moved rows outlive their region's ranges, as when all three replicas are lost.
- A change to the number of regions must move the ranges, since it changes `region_of`.
