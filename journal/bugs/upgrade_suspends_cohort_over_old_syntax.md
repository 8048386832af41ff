# An upgrade from 0.1.0 suspended a whole cohort over one view's spelling

**Found by** an independent test of upgrades, run by a model.

**How it showed.** A view of 0.1.0 had `kw!=-1`, `AS 'peak'`, or an `ORDER BY` both inside and behind parentheses. After the upgrade every view of its cohort gave `53400`, even if that
view had been dropped. Only `forget_expired` brought them back, without their history.

**Cause.** A cohort of format 1 is planned from all its members' texts, and the parser's mode for that format refused these.

**Fix.** That mode takes them. It also takes `a^-1`, `interval '2' hours`, `count(DISTINCT *)`, `count(ALL *)`, a table's alias in single quotes, and a `WITH` both before and inside parentheses.
For format 1 the binder takes `other.t.k` and `make_interval(DISTINCT k)`. A cohort that 8ad98c4 has suspended for this needs a `RESUME`.

**Not shown.** That no other spelling is left. The two parsers were compared on the finder's cases and on 35 queries, not by their grammars.

**Test.** `a_view_of_format_1_is_read_as_its_release_read_it` (sql), which was not run without the fix. The 35 queries went through real upgrades with and without it. Of the 28 that 0.1.0 takes, 21 were
suspended or wrong before, and none is now.
