# Rare queries answered unlike PostgreSQL

**Found by.** An independent test, run by a model.

**How it showed.** An aggregate in a subquery's unused `WINDOW` did not group it. `percentile_cont` gave 0 for -0. An upsert of one key twice succeeds.

**Cause.** The window's keys were never bound. The result was made canonical for the sake of NaN, and a descending one subtracted from 0.

**Fix.** The keys are bound, and a value that is picked keeps its sign.

**Still open.** [The upsert](../../scripts/bugs/open/small_answers_of_known_leads.py) is run as a plain `INSERT`. PostgreSQL's error would stop programs that work with 0.3.0, so we did not add it.

**Cost.** None known. Views of 0.3.0 keep the old results.

**Test.** `query_small_answers.slt`. It was written with the fix, and only the script was seen to fail without it.
