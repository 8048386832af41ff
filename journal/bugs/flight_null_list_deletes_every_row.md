# A NULL list over Flight deleted every row

**Found by** an independent test of the fixes to sources, run by a model, before any release.

**How it showed.** `id <> ALL($1)` was true for it.

**Cause.** [Lists had just been let in](flight_refuses_ordinary_parameters.md), and a NULL one was spread as an empty one.

**Fix.** It stands for a list of one NULL, as over the other protocol.

**Cost.** None that is known.

**Test.** `test_a_null_list_is_not_an_empty_one` (`scripts/clients/test_adbc.py`). Only the finder's script was seen to fail without the fix.
