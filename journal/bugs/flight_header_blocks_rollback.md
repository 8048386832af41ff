# A Flight header kept a failed block from ending

**Found by** an independent test of the clients, run by a model.

**How it showed.** An ADBC cursor with the header `write_id` sent `BEGIN` and an `INSERT` that failed. Its `ROLLBACK`, and every later call, got `25001`.

**Cause.** The error undid the name. Each later call set it again before its first statement, which is refused after a write.

**Fix.** A failed block is given no name. The header names what follows the rollback. Another independent test found that the first fix
still refused a prepared `ROLLBACK; INSERT`, as if its call had no header.

**Cost.** None.

**Test.** `a_header_outlasts_the_writes_that_are_rolled_back` (gateway).
