# A leftover name won over a Flight call's header

**Found by.** A check of another fix, run by a model.

**How it showed.** A session set `write_id` and began a block that wrote nothing. `COMMIT; INSERT` then came with another name in its header,
and was saved under the session's. The `INSERT` was saved again when it was resent with that header.

**Cause.** The header acts as a `SET LOCAL`, and [was set again](flight_header_loses_write_id.md) only where the connection had no name.
`COMMIT`, `ROLLBACK` and `ROLLBACK TO` bring the earlier name back.

**Fix.** The header is set again unless the connection has the name that the call itself gave, by `SET` or as an ingest's option.

**Cost.** None.

**Test.** `a_header_overrules_a_name_that_earlier_calls_have_left` (gateway).
