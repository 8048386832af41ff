# How a source reads records

## One path for values

**The problem.** JSON and Avro each had their own code for names, change events and pairs of types. Tests found [some twenty values](bugs/values_of_avro_and_debezium.md) that one of them changed or refused.

Now a syntax only finds fields, and says what each was sent as. One function writes that as the text that `COPY` would be given for its column, and elements of arrays take the same way.

| option for Avro | why |
|---|---|
| Keep `arrow-avro`, and rewrite its schemas further | It takes any branch of a nullable union, converts unneeded fields, and has no recursive types. It also needs the second path. |
| `apache-avro` | Not tried. It builds a tree for each record, needed or not. |
| Read the binary encoding ourselves | Taken. It can bound depth and counts, and leave unneeded fields unread. |

In debug builds, over three alternating runs of 400,000 records, a node's CPU for a record went from 9.7–9.9 µs to 11.2–11.7 for JSON, and from 2.5–2.7 to 11.9–12.3 for Avro.
Such builds optimize libraries more than our code, and no release build was timed. The figures in [kafka.md](kafka.md#what-it-costs) are from before.

## Bounding a fetch

The client bounds the bytes that are sent, the count of records and the size of one batch, but not what it decompresses in all.

| option | why |
|---|---|
| Fetch and decompress batch by batch | The client keeps its protocol private, and leaders, logins and aborted records would be ours. |
| Always one batch for a request | A producer that sends each record alone would be read at one for each round trip. |
| Allow many batches only while each is small | Taken. One that is too large fails its poll, and the next asks for fewer. The largest are read by one reader of a node at a time. |
