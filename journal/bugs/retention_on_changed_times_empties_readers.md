# A new query with a first retention emptied a view's readers

**Found by** an independent test of [the fix for a first retention](first_retention_empties_its_readers.md), run by a model. 0.3.0 has it too.

**How it showed.** One replacement moved each row's time back by 30 days, and gave the view a retention of 7. It succeeded, and a reader's sum became NULL.

**Cause.** The check read the old view, whose rows say nothing of another query's times. For the same reason it refused a query that moved old rows into the retention, or left them out.

**Fix.** With another query, the check runs that query, in its creator's time zone and with its creator's rights. The statement gets `55000` if a row of it is past the new retention. The special case for a time column that the view had yet to gain is gone.

**Not chosen.**

- Always running the query. With the same one it also gives rows that had expired before any reader was created, and would refuse a harmless statement. The old view is exact there, and cheaper.
- Sparing the new query's rows that are past the old retention too. A row that it moves behind both would be lost in silence.
- Checking a new query under the same retention. Its expired rows are as a rule just the old days of a table that is kept for longer. Readers follow such a change of the formula, whatever it does to the times.

**Cost.** The new query runs once, within a query's limits of memory. With a shorter retention it is also refused for old rows that no reader had: change the query first, and the retention afterwards.

**Test.** `view_expired.slt`, which fails without the fix.
