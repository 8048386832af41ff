# A source declares what its change events are

## The problem

Eleven known issues of 0.4.0 were about Debezium, and seven of them lost data or gave wrong rows. Each page in `bugs/` ends alike: two origins send the same bytes, and need different effects. The source guessed from zeros, schemas' defaults, the look of a key, a search of the whole table and what earlier records had been like. Each mended guess stopped some sound source, and was narrowed again.

## The rules

| question | who answers | the check |
|---|---|---|
| Are these change events? | `envelope` | Without it, a record that the two readings would take differently stops the source. |
| What does this value mean? | The record's schema, or the option `schema` | A field without either stops the source. |
| Which row does an update or delete mean? | The record's key, `origin_key`, or `replica_identity = 'full'` | The table's key must be a part of the origin's, or the event must have its old row. |
| Does this tombstone matter? | The record before it | One that follows its own delete is passed over. Any other must name its row. |

Debezium's defaults need only `envelope`: its JSON has schemas, and its keys name the origin's key.

## Options that were weighed

| option | why not |
|---|---|
| Require `envelope` of every keyed source | It was built first. It broke the guide's first example and every plain keyed source, which gain nothing, and 0.4.0 cannot store `'none'` before the upgrade. A source without the option now stops only at a record whose two readings differ. There are six kinds, each judged by the record alone. |
| Stop for good at events without schemas | Those that are in the topic already could never be read, so the upgrade would lose them. The option `schema` takes the schema of one newer event. |
| Take that schema from a later event by itself | The origin's table may have changed between the two. |
| Parse keys like `Struct{id=a}` | They escape nothing, and have no types. |
| Ignore all tombstones under an envelope | Compaction can leave only the tombstone. |

## What went

The search for rows with the record's key, and with it the only scan of a whole table by a source; the list of values that may be fillers; keys matched by their value or their print; the units of numbers without a schema; the memory of which texts are arrays and of which keys are local times; the header `__debezium.oldkey`; the option `decimals`.

## What it costs

- A batch with a delete and its tombstone is decoded twice. No delete reads a row back any more.
- A flattened source reads the row back for each NULL in an array, unless its origin logs whole rows.
- Debezium may repeat a flattened update after its row's delete. If that lacks a long value it stops the source, since it has no position by which to know the repeat. `ACCEPT` rightly rejects it.
- Each partition's offset keeps the hash of its last delete's key. Until format 6 is in force it cannot, so an unreadable tombstone at the start of a fetch then stops the source.

## What no source can check

A declaration can be false. `replica_identity = 'full'` is refuted by the first update without its old row, but a delete with fillers has the bytes of a whole one. The message at such a stop therefore says to declare it only if the origin had it for that event.
