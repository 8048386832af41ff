# A view merged the texts '0' and '-0'

**Found by.** An independent test of views, run by a model.

**How it showed.** A view that joins a stream and groups by `round(celsius)::text` had one group where its query has
two.

**Cause.** The stream is aggregated below the join, by the float. A key has one zero, so the sign was gone before the
text was made. Keys that one view derives from another's groups had the same fault.

**Fix.** A float is no key below an operator that makes text of a float, or calls `atan2` (`tells_zeros_apart`).
Format 1's rules are as they were.

**Cost.** Such a view keeps the stream's rows for its join, not their groups.

**Test.** `query_corners.slt`, whose answers come from PostgreSQL 15. The old binary gives other answers to these
statements.
