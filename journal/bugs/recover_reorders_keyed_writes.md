# `recover` let an older write of a key win, and named nothing

**Found by** an independent test of the fixes to folders and recovery, run by a model.

**How it showed.** The meta group's survivor lagged. A client had written each of 30 keys three times, through different regions. After `recover`, 3 keys had an earlier value though the later write had survived whole, and the command said nothing of the table.

**Cause.** Without the epochs' records, the order is taken from the value in the partition's newest version. If that partition lagged too, or the value was a lost write's, the regions' numbers decided. An insert was also put before an earlier update in its own region.

**Fix.** A write counts as a key's last if the newest version shows it, or if it follows all that differ, by its region's log or by the epochs that both read. Otherwise the command names the table. **The order is not restored there**: a key can still have the earlier value. Nothing that survives records the order if the partition lags. Where only the newest value is a lost write's, older versions might tell, and they are not searched.

Making the table stuck was weighed. It would also keep parts of lost writes, which can be told apart, so the plan has a list of its own.

**Cost.** A table can be named though the guess was right.

**Tests.** `an_order_that_nothing_tells_is_known_as_a_guess` and `an_undated_insert_follows_an_earlier_update_in_its_region` (`recovery/sifting.rs`), seen to fail with the fix turned off. Only the finder's script, which is not in CI, has seen the command print the name.
