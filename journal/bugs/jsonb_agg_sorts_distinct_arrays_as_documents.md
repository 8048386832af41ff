# `jsonb_agg(DISTINCT array)` gave its items in the wrong order

**Found by.** The generator of statements, once it had arrays: seeds 119, 150 and 177 at that time.

**How it showed.** Over `{2}` and `{1,3}` it gave `[[2], [1, 3]]`. PostgreSQL gives `[[1, 3], [2]]`.

**Cause.** There are no arrays of arrays, so each array became a `jsonb` before it was gathered. `DISTINCT` then sorted documents, which go by their lengths first.

**Fix.** It is refused (`0A000`). `jsonb_agg(a ORDER BY a)` over a `SELECT DISTINCT` gives that answer.

**Not chosen.** Gathering each array with its sort key. Taking the keys off again needs a new function, and plans that name functions are part of the format.

**Test.** `type_payloads.slt`.
