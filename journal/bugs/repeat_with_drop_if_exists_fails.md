# The repeat of a named text with `DROP ... IF EXISTS` was refused

**Found by** an independent test of the core, run by a model.

**How it showed.** `DROP TABLE IF EXISTS t; CREATE TABLE t ...; INSERT ...` was saved under a name while `t` was absent. Each resend got `0A000`, which says that nothing is saved.

**Cause.** A named write cannot drop anything. The first try had nothing to drop, and the resend found the table that it had made. The commit refused that without asking about the name.

**Fix.** If a write's only removals have `IF EXISTS`, the commit asks whether its name is saved before it refuses. So does a `DROP` that fails for the views of its table.

**Not chosen.** Refusing the first try too, which the last release accepts.

**Cost.** One more question to a region before such a refusal.

**Test.** The cases with the producer `setup` in `write_names.slt`.
