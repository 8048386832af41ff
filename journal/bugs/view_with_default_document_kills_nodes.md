# A view with a default document killed nodes

**Found by.** An independent test of crashes, hangs and memory, run by a model.

**How it showed.** A view had `coalesce(config, '{...}')` with a constant of 32 kB. One `INSERT` of 48,000 narrow rows took nodes past twice their memory.

**Cause.** Only expressions over text were measured and evaluated a few rows at a time. Others took 65,536 rows at once.

**Fix.** They are measured if any part [can be long](long_document_kills_nodes_for_good.md). So are a window's constants and results.

**Wrong turns.** Widening the one flag for text would have been simpler. But it also decides a cohort's tasks, which 0.3.0 must plan alike. For the same reason a window's fixed limit of 256 MiB, a stored error, still counts only text; documents wait for memory instead.

**Cost.** Expressions over documents and arrays begin with short strides, and count against what a task may make.

**Test.** `a_view_gives_a_long_constant_to_many_rows_a_few_at_a_time`, which fails on 0.3.0.
