# Refused definitions filled the memory that they waited for

**Found by** an independent test of limits, run by a model. Release 0.3.0 has it too.

At `256MiB`, 12,000 refusals of `CREATE TEMP TABLE ... AS` took old definitions from 24 to 43 MiB, of a share of 32. An administrator's `REVOKE` then got `53200`.

**Cause.** Only a transaction's preparation was tested for room. Its beginning and its abort each made a version of the catalog, without a limit.

**Fix.** `begin_transaction` first tests for room, by the limit that the planned preparation would meet.

**Test.** `a_definition_that_is_refused_for_memory_takes_none` (`tidemark/tests/limits/statements.rs`). It failed without the fix.

**Cost.** Each transaction with a definition or a spool asks the meta leader once more. The `53200` can come before `COMMIT`: at a spool's first piece, or at a query of a new table's OID.
