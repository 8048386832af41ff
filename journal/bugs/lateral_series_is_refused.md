# `LATERAL generate_series(...)` was refused

**Found by.** An independent test, run by a model.

**How it showed.** It got `0A000`, though the manual lists both, and the same call ran without the key word.

**Cause.** The parser gave that spelling a node that nothing binds.

**Fix.** The key word is dropped, since a function sees the earlier tables anyway (`sql/src/parse/from.rs`).

**Cost.** None. A series whose length comes from an outer row is still refused, as the manual says.

**Test.** "LATERAL may stand before a function" in `name_scopes.slt`.
