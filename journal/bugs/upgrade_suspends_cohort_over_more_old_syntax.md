# More spellings of 0.1.0 suspend a whole cohort at the upgrade

**Found by** an independent test of upgrades, run by a model.

**How it showed.** One view of 0.1.0 had `WHERE s ~ '^x' || k`. After the upgrade every view of its cohort gave `53400`, and `RESUME` did not help.

**Cause.** [As before](upgrade_suspends_cohort_over_old_syntax.md), the parser's mode for format 1 differed from the parser of 0.1.0.

**Fix.** In that mode `~`, `~~` and their variants bind as loosely as `=`. It also takes `k NOT NULL`, `b IS DISTINCT FROM k IS NULL`, and a `FETCH` without `FIRST`, `ROWS` or `ONLY`.

**Still open.** These spellings suspend the cohort:

- `s 'name'`, a bare column with an alias in single quotes
- `substr(s FROM 1 FOR 1)`
- `RANGE '1' day PRECEDING`
- `interval ('2 days')`, `interval ('2') day`, `interval (col)` and `interval col`
- `= ANY([1,2])`, `FROM 't'` and `FROM t q('a')`

Each needs a rule of its own, and a wrong one would misread ordinary views of format 1. There was no time to try and check them.

**Test.** `a_view_of_format_1_is_grouped_as_its_release_grouped_it` (sql). Only the finder's script was run without the fix.

**Open.** [A script](../../scripts/bugs/open/upgrade_suspends_cohort_over_more_old_syntax.py) shows it for `substr`.
