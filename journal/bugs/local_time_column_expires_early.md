# Local times expired early west of UTC

**Found by.** An independent test of 0.2.0, run by a model.

**How it shows.** With a `timestamp` as its time column, a table in Los Angeles kept 16 hours of a day. A view by local hour with a short retention stayed empty.

**Cause.** The column was compared with the time in UTC.

**Fix.** A retention [allows for its creator's zone](../retention-length.md), and a view's also for those that its query converts to. Stored ones gain 12 hours.

**Cost.** Where clocks change, rows stay up to two hours longer than they must. East of UTC they stay longer by the zone's offset, as before.

**Tests.** `no_row_expires_while_it_is_within_its_interval` in `sql`, and `keeping/retention.rs`.
