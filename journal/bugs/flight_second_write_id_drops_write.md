# A second write_id header dropped the write

**Found by.** An independent test of clients, run by a model.

**How it showed.** An ADBC loader set the header `write_id` to a new name before each of five batches. All five succeeded, and
only the first was saved.

**Cause.** The driver adds each value to the earlier ones. The server took the first, so every later batch was a repeat.

**Fix.** A call whose `write_id` headers differ gets `22023`, which says how to clear the old ones.

**Not chosen.** Taking the last value. ADBC gathers headers from its database, connection and statement, so the last need not be
the newest, and a wrong choice loses a write in silence.

**Cost.** Such a loader must set the header to the empty text before each name.

**Test.** `a_call_with_two_names_is_refused` in `gateway/tests/clients/flight.rs`.
