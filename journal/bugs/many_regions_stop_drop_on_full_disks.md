# With about 1,000 regions, nearly full disks stopped all epochs

**Found by** an independent test of the core, run by a model.

**How it showed.** Most of the meta group's disks had under a quarter of the limit free. No epoch committed any more, so `DROP` got `40003`, and nothing expired, until somebody freed space
on those nodes by hand. No data was lost.

**Cause.** The meta group then took only entries of up to 4 KiB. A commit had a pin for each region, even if that was empty.

**Fix.** A commit leaves out its empty pins, and one that has none is [taken at any size](../full-disks.md).

**Test.** `a_commit_may_leave_out_only_its_empty_pins` in `meta`, and `a_drop_commits_in_a_cluster_of_a_thousand_regions` in `limits`.
