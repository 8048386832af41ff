# A text got `40001` if another created its table between two of its definitions

**Found by.** The test of [the deadlock's fix](truncating_commit_deadlocks_with_writer.md), which failed once on a busy machine. No release has the bug.

**How it showed.** `CREATE TABLE IF NOT EXISTS log ...; TRUNCATE ...` failed with "another connection's definition came first".

**Cause.** Each definition checks the earlier ones again if grants have changed, as they do with every new table. Only the commit drafted them again.

**Fix.** A definition does so too, unless there is a savepoint.

**Cost.** None.

**Test.** `a_text_goes_on_when_another_creates_its_table_between_two_of_its_definitions`.
