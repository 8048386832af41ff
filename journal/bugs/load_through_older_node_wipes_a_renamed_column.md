# Through a node of 0.3.0, `load` wiped a renamed column

**Found by** an independent try of [the fix that caused it](load_forgets_a_former_name.md), run by a model.

**How it showed.** During a rolling upgrade, `load --skip-extra-columns` connected to a node of 0.3.0 after a `RENAME COLUMN`. It set that column to NULL in a keyed table, and exited with 0.

**Cause.** That fix took former names only from the catalog's listing, where 0.3.0 has none.

**Fix.** If the listing has no such column, the names come from the records of loads, as before. A second try found that the former names within those records were passed over, and they now count too.

**What was left.** Such a node hides every rename that no record shows, as it does from its own release's `load`. The field is then skipped, or fills the column that a record gave that name. That ended with format 6, whose `load` cannot meet a node of 0.3.0 in its own cluster.

**Not chosen.** Refusing every file that has an extra field and lacks a column. That would stop sound loads for the length of an upgrade.

**Test.** `scripts/bugs/mended/load_through_older_node_wipes_a_renamed_column.py`, which gave BUG without the fix.
