# How a source stops

**The problem.** Each reader kept its definition and its troubles to itself. So a source was `failed` while most of it [read on](bugs/failed_source_reads_on_and_doubles.md),
and an `ALTER` was [not yet in force](bugs/altered_source_reads_with_old_options.md) when it returned.

| option | why |
|---|---|
| Readers ask all nodes for errors | It forgets at a restart, and a node that is cut off reads on. Not built. |
| Ask the meta group before each write | It puts that group on the path of every write, and a paused node still saves late. Sinks do this, since Kafka knows no catalog. |
| A write carries its source's definition, and regions refuse older catalogs | Taken. `ALTER TABLE` already had the mechanism. |

A stop is then only one more change of the definition. Whoever lists a stopped source first tells the regions again, since the node that stopped it may have died half way.

A stop is not undone by itself, or its offsets would not be final. A broken log used to be tried again for ever, which also healed any false alarm. So a reader now looks four times, with new connections, before it stops all.

`ACCEPT` lets one kind of error pass, for the records that the topic had at the stop. One record at a time would take thousands of statements for a wrong column.
All kinds at once would pass a `TRUNCATE` unseen, so each of those takes its own.

None of these options was timed.

Each test that these bugs name under `tests/kafka` was seen to fail against 0.3.0.
