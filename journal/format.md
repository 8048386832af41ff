# Fixing stored format 1

## The problem

Later releases must open what this one wrote, and the format is easy to change by accident. The first archive
that we wrote for this did not open after a few more commits: `Relation` had gained a field. Within the next half hour
of ordinary work, eight more stored or sent types changed. The compiler notices none of it.

## What can drift

| what | how it would show | what holds it |
|---|---|---|
| A postcard type | As damage, or as another variant | A list of all declarations |
| Hand-written encodings, filters, `raft-engine`'s files, Parquet | As damage, or as a lookup that misses | The archive, whose answers include lookups by key |
| A view's graph. It is planned from SQL at each start, and columns are even ordered by DataFusion's text for an expression. | Silently, as one operator reading another's state | Recorded graphs of 344 views |
| A row's home, which for dates, floats and numerics hashes Arrow's text for the value | Silently, as rows in a region that a query skips | A test of the hash and of each type's text |

## Options

| choice | taken | rejected |
|---|---|---|
| Encoding | Postcard, with one version in each sealed value | Protobuf would allow new fields, but means a second definition of some 280 types, and does nothing for graphs or hashes. |
| Holding types still | Reading declarations from the source, in 50 lines | The archive alone has only the variants that its workload makes. Tracing with `serde-reflection` needs a test in each crate, since most types are private. |
| Graphs | Planning again, under `Cohort::LAYOUT` | Storing the graph would freeze DataFusion's expressions and every planner type instead. [Format 2 does store it](stored-graphs.md). |
| An unknown version | Checking `identity` before anything is opened | Checking each file as it is read: the log opens first, and one that cannot be read is set aside as damaged. |

The list of types sees no hand-written `Deserialize` and no type made by a macro. Those rest on the archive.

The archive has three nodes, since one replica writes no votes or changes of leader, and they are killed, so that
the log must be replayed. It takes 170 kB. A replica that cannot read its files would quietly fetch another's, so the test also
fails on any damage in the logs.

## Left open

Nothing checks at run time that a view has the graph that it was created with. A digest in the catalog would, but the only
text for a graph is `EXPLAIN`'s, and a change of wording would then stop users' views.
