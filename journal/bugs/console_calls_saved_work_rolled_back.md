# The console called saved work rolled back

**Found by** an independent test of the fixes to SQL and clients, run by a model. It was never released.

**How it showed.** `DROP ROLE ann; SELECT 1/0` showed "rolled back, and not saved", and the role was gone. An `INSERT` before a `ROLLBACK TO` was left unmarked.

**Cause.** [The editor's marks](console_reports_rolled_back_rows.md) took every `DROP` for the start of a block, and every `ROLLBACK` tag for its end.

**Fix.** It says "rolled back" only where that is certain: of rows since the last `COMMIT`, and of all inside an open `BEGIN`. After the removal of a
relation, which may have found nothing to remove, it says "may have been".

**Cost.** The user must look in that case. It goes away once a text's definitions are always one transaction.

**Test.** "definitions that an error leaves are not reported as rolled back", in the console's tests.
