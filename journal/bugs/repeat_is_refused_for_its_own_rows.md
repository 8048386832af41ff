# A named write's repeat is refused for its own rows

**Found by.** An independent test of the core under faults, run by a model.

**How it showed.** A named transaction updates a key, and inserts it if it is absent. It succeeds. Each resend gets `0A000`, as its `UPDATE`
now finds the first try's row, so sending it until it succeeds never ends. The last release has it too.

**Cause, from reading.** `gather` in the gateway's `write.rs` returns the errors of `start` without asking `unless_repeat`, whose list of codes
also lacks `0A000`.

**Not fixed.** No attempt has been made yet. [Its script](../../scripts/bugs/open/repeat_is_refused_for_its_own_rows.py) runs as an expected failure.
