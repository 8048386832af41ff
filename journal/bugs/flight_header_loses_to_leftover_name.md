# A leftover name wins over a Flight call's header

**Found by.** A check of another fix, run by a model.

**How it shows.** A session sets `write_id` and begins a block that writes nothing. `COMMIT; INSERT` then comes with another name in its header,
and is saved under the session's. The `INSERT` is saved again when it is resent with that header.

**Cause.** Not traced.

**Not fixed.** No fix was tried.

**Test.** [The script](../../scripts/bugs/open/flight_header_loses_to_leftover_name.py) is an expected failure.
