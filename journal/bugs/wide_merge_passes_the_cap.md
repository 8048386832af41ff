# Planning a wide MERGE passed the cap

**Found by.** An independent test of crashes, hangs and memory, run by a model.

**How it showed.** A `WHEN` for each of 500 columns had a node of 512 MiB killed.

**Cause.** Every column had a `CASE` with an arm for every clause.

**Fix.** A column has arms only for the clauses that change it. They count as copies, of which a statement may have 100,000.

**Cost.** A `MERGE` with more gets `54001`.

**Test.** `a_merge_has_a_clause_for_each_of_hundreds_of_columns`. Without the fix its node of 256 MiB took 689.
