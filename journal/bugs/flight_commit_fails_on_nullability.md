# Two ingests could not commit together

**Found by.** An independent test of clients and files, run by a model.

**How it showed.** In one transaction, an ingest whose Arrow field was not nullable and then one with a NULL gave
`XX000` at the commit.

**Cause.** A batch that needed no conversion kept its client's schema, and small batches are joined under the first
one's.

**Fix.** Every ingested batch takes the table's schema.

**Test.** `ingests_with_and_without_nulls_commit_together` in `gateway/tests/clients/flight.rs`.
