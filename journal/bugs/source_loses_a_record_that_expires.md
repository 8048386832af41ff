# A source could lose a record whose keyed row expired before its epoch

**How it showed.** No view counted the record. A second write put it in the rejects, unless the source stopped or moved first.
That write went by a later epoch, so it could also list a record that views had counted.

**Cause.** The offsets moved when the write was logged, so its epoch could not reject it.

**Fix.** A source's write to such a table is guarded, as a client's is. The region moves the offsets when it logs that the write
was accepted, and takes no other write of the source until then. After a rejection the source reads the same records again, and
now finds the expired ones itself. A backup counts the verdicts of its epoch. If `recover` takes the write back, the offsets go back too.

| option | why |
|---|---|
| Move the offsets at once, and back at a rejection | A reader that starts in between, at the topic's end, would never notice. |
| Have the epoch write the reject | It has the row but not the record, and cannot append to a stream. |
| Move them with the verdict | Taken. A write to a keyed table waited for its epoch already. |

A topic that is longer than the retention has a place where some row is always about to expire. A source would be rejected there
for ever, and would follow the cutoff through the topic. So after a rejection it also refuses the rows that expire within a margin,
which doubles from 250 ms and fades with each saved write. Holding the table's clock would do too, but costs a meta entry from every region.

**Tests.** `a_guarded_write_moves_the_offsets_only_while_it_stands`, and `kafka/expiry.rs`.
