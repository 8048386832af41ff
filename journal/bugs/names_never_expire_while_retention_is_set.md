# No name expired while the same retention kept being set

**Found by.** A reading of [the fix for racing retentions](racing_retentions_shorten_names.md), by a model.

**How it showed.** In a test of a region, a retention of an hour that was set every 20 minutes kept a name for all of 400.

**Cause.** Every change prolonged the regions' stay, in which nothing expires.

**Fix.** Only a longer retention than the stay's prolongs it. Older names are covered from its start, and newer ones get its retention.

**Cost.** None. Under such a habit a name still lasts up to about three times as long as it must.

**Test.** `names_expire_though_the_same_retention_keeps_being_set` in `storage/tests/region/names.rs`.
