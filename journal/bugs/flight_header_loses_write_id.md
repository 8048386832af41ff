# An earlier `COMMIT` in a Flight text dropped the header's `write_id`

**Found by** an independent test of the clients, run by a model.

**How it showed.** A call with that header ran `CREATE TABLE IF NOT EXISTS ...; COMMIT; INSERT ...`, and was sent again. The row was saved twice. `ROLLBACK` and `RESET ALL` did the same.

**Cause.** The call set the name once, as by `SET LOCAL`. So it ended with the first transaction, though that wrote nothing.

**Fix.** A call keeps its header's name until a write has had it, and sets it again where it was lost.

**A bug of the first fix,** found by another independent test. It set the name again before any statement, also after a `COMMIT` had saved it. So a call of `COMMIT; BEGIN`
under its block's header made the next block a repeat, whose rows were lost. Such a `COMMIT` now uses the name up. A second attempt set the name only just before the write,
and a third test found that `ROLLBACK TO` then took it away.

**Cost.** None.

**Test.** `a_header_names_the_write_whatever_comes_before_it` (gateway).
