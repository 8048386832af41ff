# A comparison of two long rows aborted the node

**Found by.** An independent test, run by a model.

**How it showed.** `(a, a, ...) < (b, b, ...)` with 5,000 values, or `=` with 30,000, overflowed the stack.

**Cause.** The binder nests a comparison once for each value, and its limit on depth counted only the syntax.

**Fix.** A row has at most 1,664 values, as in PostgreSQL. A view that exists is still bound as before.

**Cost.** Longer rows get `54001`.

**Test.** `conditions_that_would_make_too_long_a_chain_are_refused`.
