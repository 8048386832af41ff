# A long list of patterns aborted the node

**Found by.** An independent test of crashes, hangs and memory, run by a model.

**How it showed.** `name NOT LIKE ALL($1)` with 20,000 patterns overflowed the stack, as did nested `WITH` queries of
1,900 conditions each.

**Cause.** The binder balances a list's conditions, but optimizers merge filters and join all their operands as one
chain.

**Fix.** The bound statement is measured: the chains that could be made of it have at most 10,000 conditions in all. A
query's ORs stay balanced, and count only under a NOT. Views that exist are exempt.

**Wrong turns.** With the limit alone, a filter of 1,664 equalities still took about a minute to plan, and could not be
cancelled: DataFusion's analysis of ranges is cubic. A filter of over 128 operators is now hidden from it.

**Cost.** Longer ones get `54001`. Lists of `IN` and `= ANY` over one value are not affected.

**Test.** `conditions_that_would_make_too_long_a_chain_are_refused`.
