# A long boolean CASE took a node past its memory

**Found by.** An independent test of answers against PostgreSQL, run by a model.

**How it showed.** A `CASE` of 12,000 arms in `WHERE` took over 1 GiB at `--memory 512MiB`.

**Cause.** That of [the CASE that drew twice](case_draws_random_twice.md). As AND and OR it has the square of its
arms.

**Fix.** The same. The node now peaks at about 150 MiB, and answers.

**Cost.** None.

**Test.** `a_boolean_case_is_planned_as_it_is_written`.
