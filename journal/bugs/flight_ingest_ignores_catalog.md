# A Flight ingest ignored its catalog

**Found by.** An independent test of clients and connectors, run by a model.

**How it showed.** An ingest with another `catalog_name` wrote to the table of that name here, or replaced it.

**Cause.** Only the schema was checked.

**Fix.** A catalog other than `tidemark` is refused (`3D000`).

**Cost.** None.

**Test.** `test_an_ingest_into_another_catalog_is_refused` in `scripts/clients/test_adbc.py`.
