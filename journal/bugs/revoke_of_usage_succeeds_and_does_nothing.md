# `REVOKE USAGE, CREATE` took no `USAGE` away

**Found by.** An independent test of clients, run by a model.

**How it showed.** The statement succeeded, and the role read on. So it was with `CONNECT, TEMP`.

**Cause.** Those two cannot be revoked, but that was only said if nothing else was named.

**Fix.** Naming either gets `0A000`. `ALL` still means the privileges that can be revoked.

**Cost.** Such a statement must drop that word.

**Test.** `roles_grants.slt`. The script showed the bug before the fix. The test was not run without it.
