# INT96 was shifted by --time-zone

**Found by.** A lead from an independent test of clients and files, run by a model.

**How it showed.** Spark's instants were taken for local times.

**Cause.** The type does not say which it is. Spark and Hive store UTC in it, and Impala local times.

**Fix.** Without Arrow's schema, the writer that the file names decides. Any other writer's is refused, unless the zone is UTC, where both readings agree.

**Cost.** Local times in INT96 from another writer must be written again as `TIMESTAMP`.

**Test.** `int96_is_shifted_by_a_zone_only_if_its_writer_stores_local_times` in `tidemark/tests/commands/files/doubts.rs`.
