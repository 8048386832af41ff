# Suspended node honours revoked right

**Found by.** An independent test of rights, run by a model.

**How it showed.** A node was frozen with its clocks during a `REVOKE`, and then saved that role's `INSERT`.

**Cause.** Its lease went by those clocks alone. [The earlier entry](lease_outlasts_suspension.md) guessed wrongly that only a question for every statement could help.

**Fix.** If some node has not confirmed a change of rights, the regions refuse older catalogs for all tables. A write carries its privileges, and is checked again by the catalog that it then fetches.

**Cost.** While a node is away, such a change logs one entry in each region, and gets `40003` if a region is away too.

**Test.** `a_write_is_checked_again_by_the_catalog_that_it_is_sent_with` in `node/tests/services.rs`, and the script in `scripts/bugs/mended`.
