# A transaction lost a stream that another connection dropped

**Found by** an independent test of the core, run by a model.

**How it showed.** A `REPEATABLE READ` transaction had read a stream. Another dropped it and created it again. Within seconds the first got `42P01`.

**Cause.** Replicas deleted a dropped stream's segments at once, and left its rows out of their flushes. Truncated and expired rows wait for the oldest readable epoch.

**Fix.** A node remembers each stream until no readable epoch has it, and its regions keep and flush those streams' rows. A replica that no longer has them
gives `72000`, so the query moves to another. Keeping them in every case was not tried: on full disks no epoch commits, so a `DROP` would never make room.

**What is left.** A node frees them at once if it is short of space, or restarts. If that happens to all three replicas, the read gets `72000`.

**Cost.** On a disk with room, a `DROP` frees its segments only after `epoch_history`, or after the last transaction that began before it.

**Tests.** `a_dropped_stream_keeps_its_rows_until_no_readable_epoch_has_it` in `crashes`, and `a_dropped_stream_keeps_its_segments_and_its_tail_while_it_is_readable` in `storage`.
Neither was run without the fix. `a_dropped_table_refuses_writes_and_its_files_go_with_the_last_scan` now demands `72000` for `42P01`.
