# asyncpg cannot send a list of integers

**Found by.** An independent test of SQL, run by a model.

**How it showed.** `fetch('... id = ANY($1)', [1, 2])` gets `0A000`. A list of texts works.

**Cause.** The driver first asks the catalog about the list's type. It begins with `set_config`, which is refused.

**Fix.** None, and none was tried. The driver's next query needs `WITH RECURSIVE` and arrays as values, so accepting `set_config` would only move the refusal.

**Test.** `scripts/bugs/open/asyncpg_cannot_send_a_list.py`, as an expected failure.
