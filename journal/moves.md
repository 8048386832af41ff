# Moves: sending rows to their home regions

## The problem

A write lands in its producer's region, so one large `COPY` leaves a table on three nodes, and a
lookup of one key has to read wherever strays may be. Rows should move to the regions of their keys
without any reader or view noticing, while corrections race them, and without slowing the main job.

## A move is a correction without rows

The homes log the rows, hidden, and the origin logs an intent to delete them. One write names all of
those, so [the epoch that accepts it](corrections.md) swaps them everywhere. It carries no rows, so
views do no work. That needed no second way to commit, and a mover that dies leaves only intents
that time out.

A moved row keeps its `_region`, `_position` and `_ordinal`. A home stores such rows as a hidden
stream whose first columns are those three, so that logging, flushing, merging, expiry and shipping
to a new replica work unchanged. Adding the columns to every segment would have taxed the main job.

## A delete that races a move

1. **Make them conflict.** Then a background job can fail a user's statement, and every moved row
   needs a claim.
2. **Bury the row in both places.** A row can only be where it was written or at its home, and the
   correction knows both. It is right whichever comes first. This was built.

Two moves of one region do conflict, through one claim. Reading the code again showed that this
claim's time was not renewed, so two racing moves could have doubled rows. No test had found it, and
one now covers it.

## When to move

A move costs about as much as writing the rows did: about 1 CPU-s for a million. So moving every row
of a mixed load would make that load much dearer for as long as it runs. Only bulk writes, which
unbalance the cluster, move at once, within 2% of the load. Other strays wait for a quiet time.

The price is that a cluster which takes small mixed writes and is never quiet keeps its strays,
unless an operator lowers `compaction_delay`. Its lookups read more regions.

## Measured

Single runs of the development profile with 3 nodes, on a machine that others kept busy.

| case | result |
|---|---|
| One `INSERT` of 10M rows, 12 regions | 9.16M rows moved in about 12 s, for about 10 CPU-s. Checksums of values and identities were unchanged. |
| A lookup of one key in that table | 38 ms before, 7 ms after |
| 1M rows, 12,000 regions | Moved in 4.7 s. A lookup then took 6 ms. |
