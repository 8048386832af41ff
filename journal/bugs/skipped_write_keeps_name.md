# A skipped write kept its name

**Found by.** An independent test of clients and files, run by a model.

**How it showed.** A pipeline failed before its named `INSERT`. The next, unnamed write was saved under the name, and
the retry was dropped as a repeat.

**Cause.** Messages after an error were dropped unread. Flight had the same mistake where a write's parameters or
transaction id were refused.

**Fix.** A skipped Parse, Bind or Query of a write uses up the name, and so does a portal that was bound and never run.
So does a Flight write that fails before it runs.

**Wrong guesses.** Looking up every skipped Bind would be wrong. After a skipped Parse the unnamed statement is an older
one, and a skipped query would use up the name.

**Test.** `a_write_that_a_pipeline_skips_uses_up_its_name` in `gateway/tests/clients/messages.rs`, and
`a_write_whose_parameters_are_refused_uses_up_its_name` in `gateway/tests/clients/flight.rs`.
