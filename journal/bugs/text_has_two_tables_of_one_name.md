# An overtaken text had two tables of one name

**Found by.** An independent test of definitions in texts, run by a model. No release has the bug.

**How it showed.** Another connection created the table of a text's `CREATE TABLE IF NOT EXISTS`. The text's earlier INSERT of a key then won over its later one, and its later statements missed its rows, its TRUNCATE and its new column.

**Cause.** The draft laid its table beside the real one, and a name found the lower id. So earlier statements had used one table, and later ones used the other.

**Fix.** A draft's new relation hides any other of its name. That alone would let a read miss the other connection's committed rows, so a statement that reads under such a name drafts the definitions again first.

**Cost.** After a savepoint nothing can be drafted again, so that read gets `40001`.

**Test.** `an_overtaken_text_has_one_table_of_each_name`.
