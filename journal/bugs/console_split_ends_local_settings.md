# The console's split ended local settings

**Found by** an independent test before the release, run by a model.

**How it showed.** After `SET LOCAL TimeZone` and an `ALTER SYSTEM` in one run, an `INSERT` computed its times in UTC.

**Cause.** The node committed before the statement that must be sent by itself, and that ended the setting.

**Fix.** Such a transaction is not split, and gets `25001`.

**Test.** "a text commits in steps only where it cannot as one", in the console's tests.
