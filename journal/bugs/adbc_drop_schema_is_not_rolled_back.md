# `DROP SCHEMA` over ADBC was saved without a commit

**Found by.** An independent test of clients and drivers, run by a model.

**How it showed.** ADBC connected while its node restarted, and so had no transactions. Its other changes got `25P02`, but `DROP SCHEMA ... CASCADE` was saved, and `rollback()` succeeded.

**Cause.** Flight and `/sql` each had a list of the statements that change something. `DROP SCHEMA` became a statement of its own later, and was in neither.

**Fix.** `Statement::effect` names every statement, and both ask it.

**Cost.** None known.

**Test.** `after_a_failed_commit_nothing_is_saved_outside_a_transaction`. The tester's script fails on 0.3.0 and holds now; this test was run only with the fix.
