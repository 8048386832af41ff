# A regclass beside an OID in a set operation was refused

**Found by.** An independent test of the SQL fixes, run by a model.

**How it showed.** `SELECT 'r'::regclass EXCEPT SELECT conrelid FROM pg_constraint` got `42804`. The last release answered it.

**Cause.** [A result's regclass becomes its name](regclass_through_subquery_is_an_oid.md) within each `SELECT`, so a text met a number.

**Fix.** A table's column on the right side becomes a name too. `GROUP BY 1` groups by the OID, so that `HAVING` and `grouping` can read it.

**What is left.** Any other OID on that side gets `42804`. A subquery's `regclass` is refused under a `*` beside items without names of their own,
and with `DISTINCT t ... ORDER BY v.t`. No fix of these was tried.

**Not chosen.** Undoing the earlier fix. Most of these then show a number for the name, and a wrong answer is worse.

**Cost.** None.

**Test.** "An OID that follows it" in `dialect.slt`, and `name_scopes.slt`. `scripts/bugs/open/subquerys_regclass_is_refused.py` shows what is left.
