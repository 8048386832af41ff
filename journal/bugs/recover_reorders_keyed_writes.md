# `recover` let an older write of a key win, and named nothing

**Found by** an independent test of the fixes to folders and recovery, run by a model.

**How it showed.** The meta group's survivor lagged. A client had written each of 30 keys three times, through different regions. After `recover`, 3 keys had an earlier value though the later write had survived whole, and the command said nothing of the table.

**Cause.** Without the epochs' records, the order is taken from the value in the partition's newest version. If that partition lagged too, or the value was a lost write's, the regions' numbers decided. An insert was also put before an earlier update in its own region.

**Fix.** A write counts as a key's last if the newest version shows it, or if it follows all that differ, by its region's log or by the epochs that both read. Otherwise the command names the table. This first attempt did not restore the order there, as nothing that survived recorded it if the partition lagged. Where only the newest value is a lost write's, older versions might tell, and they are not searched.

Making the table stuck was weighed. It would also keep parts of lost writes, which can be told apart, so the plan has a list of its own.

**Cost.** A table can be named though the guess was right.

**Tests.** `an_order_that_nothing_tells_is_known_as_a_guess` and `an_undated_insert_follows_an_earlier_update_in_its_region` (`recovery/sifting.rs`), seen to fail with the fix turned off. Only the finder's script, which is not in CI, has seen the command print the name.

## The second attempt restores the order

A write to a keyed table returns only once its epoch has committed. So each now asks for the current epoch first, and logs that number. One that is sent
after another has returned has a higher number, and `recover` sorts by it. The epoch that the gateway happens to know would have cost nothing, but another gateway may know a later one.

**What is left.** Writes that overlap in time may be put in either order, though a reader may have seen the other. So may a write whose gateway got no answer within a second, and one of an earlier release.
Nothing that survives tells whether two writes overlapped, so the table is still named.

**Cost.** One more round trip to the meta group's leader for each keyed write, and up to a second while there is none. Every write's entry has one more number.

**A trap.** A tail's stored size counted `size_of` a write. The new field would have made a flush subtract more than an older checkpoint had added, so that figure is now a constant.

**Tests.** `undated_inserts_are_ordered_by_the_epochs_that_they_follow_and_by_their_logs` (sifting), and
`a_keys_last_write_wins_though_only_the_lost_nodes_had_its_epoch` (healing).

## The third attempt reads the order from the partition's history

Sifting now gets each state that a key has had since the common epoch. A row carries its epoch and a deletion leaves a grave, so no state comes twice, and
a bisection of the versions finds them all. The last surviving write that they show wins, whether or not it overlapped with others or the meta group answered. The table is not named if they show all that differ.

A keyed write also no longer goes on after a second without the meta group's answer. It waits for that, or is refused before it is logged. It could not have been confirmed in any case.
`a_keyed_write_is_not_logged_without_the_epoch_that_it_follows` (healing) was seen to fail without this.

**What is left.** The partition may have lost those versions too. Two overlapping writes then leave the same bytes on the survivors in either order. To tell them apart, each region
would have to log every epoch's pin before that commits, which is one more round of replication in each epoch.

**Tests.** `writes_that_overlapped_are_ordered_by_their_keys_trail` and `a_trail_shows_only_the_epochs_that_it_reaches` (sifting). Neither was run without the fix, whose functions they call.

## The fence replaces the third attempt

The order now comes only from the epochs that writes follow, and the table is [fenced](../recovery.md), so no guess is served.
`a_keys_last_write_wins_though_only_the_lost_nodes_had_its_epoch` (healing) checks both.
