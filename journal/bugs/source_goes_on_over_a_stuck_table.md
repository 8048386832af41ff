# A source went on over a table that `recover` could not return

**Found by.** Reasoning, while mending [the other cause](source_skips_records_that_were_taken_back.md).

**How it showed.** After `ALTER TABLE ... ACCEPT` the source ran again and reached a lag of 0, though records could be missing or doubled.

**Cause.** Such a table stays as each survivor has it. A row that has moved home, or a keyed one, can then outlive its offsets, or be lost while they stay.

**Fix.** The step of `recover` that fences the table also marks its sources in the catalog, and those whose rejects it takes. A marked source reads nothing,
shows no lag and can only be dropped. Its error lists the statements after which a new source gives a right table.
The mark outlasts a kill, `TRUNCATE`, `ACCEPT`, a backup and another `recover`.

| option | why not |
|---|---|
| Work the offsets out | Rows do not say which record they are from, and the missing ones need not be the last. |
| Store each row's partition and offset | Every row would pay for a rare disaster, and a deleted row would look lost. |
| Empty the table and read again unasked | Only its owner knows whether the topic still has all its rows. |
| Refuse the table's `ACCEPT` | Its rows may be the best that is left, and should be readable. |

**Test.** `a_source_stops_if_a_recovery_cannot_return_its_table_and_its_steps_mend_that` runs the statements of the error itself.
