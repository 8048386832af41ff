# With about 1,000 regions, nearly full disks stop all epochs

**Found by** an independent test of the core, run by a model. It is open.

**How it shows.** Most of the meta group's disks have under a quarter of the limit free. No epoch commits any more, so `DROP` gets `40003`, and nothing expires, until somebody frees space
on those nodes by hand. The other nodes' room does not help. No data is lost. With 500 regions it did not show, but the threshold falls as the regions' positions grow.

**Cause.** The meta group then takes only proposals of up to 4 KiB, and its followers only appends of that size. A commit has a pin for each region, even if that is empty.

**Tried: a higher limit.** With 1 MiB the script holds, and an idle cluster of 3,000 regions used room no faster than a stalled one, about 1 MiB in 40 s. It was not kept, since
[partitions then take the last room](expiring_view_stops_drop_on_full_disks.md). Raising it for the meta group alone was not built: a single full follower would
then go on logging every busy epoch's commit, where it now drops them.

**The fix that is left.** A commit could leave out its empty pins. That changes what a logged entry means, so it takes a new format.

**Test.** [The script](../../scripts/bugs/open/many_regions_stop_drop_on_full_disks.py), as an expected failure.
