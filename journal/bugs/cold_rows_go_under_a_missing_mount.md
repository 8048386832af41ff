# Rows went cold under a missing mount

**Found by.** An independent test of the operator's tools, run by a model.

**How it showed.** `cold_store` was refused before the share was mounted, and set later. A node then started without the mount, and moved rows to its own disk. They were lost with that disk.

**Cause.** The refused statement left its marker under the mount point, and an upload asked only whether there was a marker.

**Fix.** Before an upload or a deletion, most of the region's nodes must read the same marker as the leader. Markers are random, so a stray one matches no other. Deleting the marker on a refusal was considered and not built: it misses crashes, and the markers that are already there.

**Cost.** One small read on each replica's node for each upload or sweep. Rows stay local while most of those nodes cannot read the store. A mount that goes between the check and the write is not noticed.

**Test.** `the_marker_of_a_refused_setting_does_not_pass_for_the_store`.
It fails against the program of 0.3.0.
