# A raised retention did not keep older names

**Found by.** An independent test of disks and operations, run by a model.

**How it showed.** A write was saved under a retention of 10 s, which was then raised to a day. Sent again 20 s later, it was saved twice.

**Cause.** A name's end was fixed when it was saved.

**Fix.** Before the setting is raised, every region logs a *stay*: no name expires for the new retention from then on, and new names get
at least that, even from a gateway that has not heard. Lowering the setting cuts the stay short, unless a later raise has overtaken it. A backup counts the stay in.

**Not chosen.** Storing when each name was saved: the files of names would have to be written again, and format 2's have no such time.
Turning the clock back: names that had expired would return on those replicas that had not yet merged their files.

**Cost.** A raise needs every region, and fails without changing the setting if one has no majority. Older names last longer than they must.

**Test.** Two tests of the stay in `storage/tests/region/names.rs`, and
`a_saved_name_follows_a_raised_retention_and_loses_no_time_in_a_restore` in `tidemark/tests/keeping/backups.rs`.
