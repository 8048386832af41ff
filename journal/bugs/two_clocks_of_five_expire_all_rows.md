# Two wrong clocks of five expired all rows

**Found by.** An independent test of the fixes to clocks, run by a model.

**How it showed.** Two nodes' clocks were 30 days ahead, and the other three were cut off for 10 s. `now()` stayed 30 days ahead, and
every row with a retention was gone.

**Cause.** [A fix for a lagging `now()`](recover_leads.md) let a leader of over a minute believe any two clocks while the others were silent.

**Fix.** That rule is gone. To time the silence instead would only have moved the loss to a longer cut.

**Cost.** The lag came back, and needed [another fix](time_lags_after_survivors_restart.md).

**Test.** `time_goes_on_from_a_recovery_though_most_nodes_are_silent`, whose last step now has two clocks that are ahead. It failed with the rule.
