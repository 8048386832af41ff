# A new table's oid changes at its commit

**Found by.** An independent test of the fixes to transactions, run by a model.

**How it shows.** In the text or block that creates a table, `'t'::regclass` gives a number that holds only until the commit.

**Cause.** A draft's relations have provisional ids. The meta group sets the real ones aside as the commit begins, when it is known how many.

**Not fixed.** Making the table first would bring back [the definition that outlives a failure](needed_definition_outlives_failure.md). Setting
each id aside at its `CREATE` would let the catalog hold ids for idle blocks, and a table that [another connection creates first](known_kw2_block_commits_in_part.md)
would change its oid all the same. [The script](../../scripts/bugs/open/new_table_has_provisional_oid.py) is an expected failure.
