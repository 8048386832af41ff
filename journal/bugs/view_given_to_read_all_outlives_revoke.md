# A view that was given away outlived a REVOKE

**Found by.** An independent test of rights, run by a model.

**How it showed.** A member of `pg_read_all_data` made a view, granted it to `PUBLIC` and gave it to that role. Taken out of the role, it went on reading new rows.

**Cause.** A view reads with its owner's rights, and any member could make a group the owner. Any group with `SELECT` would have done.

**Fix.** Only an administrator may give a view to a role that lacks `CREATE`, as in PostgreSQL, or to a built-in one. The gateway asks
that, so logged entries replay as they did.

**Not chosen.** PostgreSQL's rule alone: once `PUBLIC` may create, so may `pg_read_all_data`.

**Cost.** Views that were given away before keep their owners. A group that may create and read can still be given a member's view.

**Test.** The end of `tidemark/tests/slt/roles_guards.slt`.
