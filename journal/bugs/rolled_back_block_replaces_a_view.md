# A block that rolled back replaced another connection's view

**Found by.** An independent test of definitions in texts, run by a model. No release has the bug.

**How it showed.** `CREATE OR REPLACE MATERIALIZED VIEW v; BEGIN`, another connection created `v`, and then `CREATE TABLE z; ROLLBACK` left `v` replaced.

**Cause.** Drafting again carried out a replacement at once, even in a block.

**Fix.** A transaction that has had a BEGIN gets `40001` there, also during its COMMIT.

**Cost.** Its client must send it again.

**Test.** `a_block_does_not_replace_a_view_that_another_has_created_meanwhile`.
