# Debezium's repeated events stop a source

**Found by** an independent test of sources, run by a model.

**How it shows.** A row with a long value is updated and deleted, and both events come again. The repeated update has the placeholder and finds no row, so the source stops until `ACCEPT`. Nothing is lost.

**Cause.** That update looks like one of a row from before the source's start, whose value is truly missing.

**Not fixed.** Two ways were weighed, and neither was built. To pass the update if a delete follows works only if both are fetched together. To pass events whose `source.lsn` is no later than the partition's highest needs one origin for each partition, and positions that rise. PostgreSQL's do not rise across transactions that overlap, so sound events would be dropped in silence.

**Test.** `scripts/bugs/open/replayed_change_event_stops_a_source.py`.
