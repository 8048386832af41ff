# A delayed write lost its name

**Found by.** A test of earlier leads, run by a model.

**How it showed.** With a `write_id_retention` of 5 s, two frozen nodes delayed some writes by 9 s. Sent again at once after their
success, they were saved twice.

**Cause.** A region's clock moves only by the times in its log, and a write's time is read before it is sent. So the delay was taken from the name.

**Fix.** A name is kept three minutes beyond the retention. That covers what it can lose: the region's clock takes at most a minute from a
stall of any length, a gateway sends for 15 s, and then waits at most a minute for an epoch.

**Not chosen.** Having the leader stamp the entry: it is the commit that is late, not the append. Renewing the name before a late success
is reported: that misses a write which got `40003` and was saved later. The log cannot tell a stall from an idle region.

**Cost.** Names live three minutes longer, a twentieth at the default. A program that uses a name again after a short retention must wait that much longer.

**Test.** `a_write_that_takes_longer_than_the_retention_keeps_its_name` in `tidemark/tests/crashes/writes.rs`.
