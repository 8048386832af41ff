# `load` took the end of a period for an offset

**Found by.** A lead from an independent test of files, run by a model.

**How it showed.** `13.01.2027 00:15-00:30` filled a `timestamptz` with 00:45.

**Cause.** SQL reads `-00:30` as a zone.

**Fix.** A date with two times of day, of which the second is the later, is refused (`may_be_period` in `files/spelling.rs`). That spares what programs write for an offset that some zone has:
`2027-01-13 04:00-05:00`, `04:00 -05:00`, `04:00:00-05:00`, and any time behind a `T`.

**Not chosen.** Refusing every such value, which would refuse Python's times from America.

**Cost.** `1/13/2027 04:00-05:00` is refused though it may have an offset. Periods behind ISO dates are still read as `COPY` reads them, if all of a file's end at a whole hour up to noon.

**Test.** `the_end_of_a_period_is_not_taken_for_an_offset` (`tidemark/tests/commands/files/doubts.rs`), which failed without the fix.
