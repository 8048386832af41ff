# A cast to `jsonb[]` passed the cap

**Found by.** A model that tried a suspicion from reading the code.

**How it showed.** A text of 2.4 MB with 400,000 numbers such as `1e900` was cast to `jsonb[]`. A node of `256MiB` reached 349 MiB. A `COPY` of as many such documents stayed at 233 MiB until its timeout.

**Cause.** A number is written out in full. A cast to `jsonb` reserves for what it writes, but an array was read by `parse_array`, which reserves nothing.

**Fix.** The cast splits the text, and casts the elements as it does a column of `jsonb`. Constants, parameters and `COPY` have no reservation, so there one array has the limit of one document.

**Cost.** A large cast can get `53200`, and an array of over 64 MiB of `jsonb` gets `54000`.

**Test.** `arrays_of_numbers_that_are_written_out_stay_within_the_cap`, which was seen to fail without the fix.
