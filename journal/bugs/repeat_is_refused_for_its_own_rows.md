# A named write's repeat is refused for its own rows

**Found by.** An independent test of the core under faults, run by a model.

**How it showed.** A named transaction updates a key, and inserts it if it is absent. It succeeds. Each resend gets `0A000`, as its `UPDATE`
now finds the first try's row, so sending it until it succeeds never ends. The last release has it too.

**Cause.** `gather` in the gateway's `write.rs` returns the errors of `start` without asking `unless_repeat`, whose list of codes
also lacks `0A000`.

**Fix.** A statement that is refused for its transaction's own rows first asks whether the name is saved. A repeat saves no rows, so it then reads
what is there. A write's other errors at its start are excused like those of its rows.

**Left over.** [A `SELECT` that fails on the first try's rows](repeat_fails_in_its_query.md) was mended later.

**Cost.** One more question to a region before such a refusal under a name.

**Test.** The last cases of `write_names.slt`.
