# A backup failed after ALTER DEFAULT PRIVILEGES, or beside a temporary table

**Found by.** An independent test of new features together, run by a model. No release had it.

**How it showed.** `backup` ended with "key must be a string" in the first case, and with a panic in the second.

**Cause.** Default privileges were a map whose key was a struct. The log's encoding takes that, and the JSON of a backup's manifest does not. And the backup left temporary tables out of its catalog, yet still looked each one up there.

**Fix.** Default privileges are a set, and a backup never sees a temporary table.

**Test.** `a_backup_has_schemas_plain_views_and_default_privileges_but_no_temporary_table`.
