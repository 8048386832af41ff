# A flood of empty grants blocked REVOKE

**Found by.** An independent test of rights, run by a model.

**How it showed.** A role without rights repeated `GRANT USAGE ON SCHEMA public`. The administrator then got `53200` for `REVOKE`, `NOLOGIN` and `CREATE TABLE`.

**Cause.** Each grant was a version of the catalog, which is kept while epochs name it, and all roles shared the room for those.

**Fix.** A change of rights that changes nothing makes no version. That alone would leave a role its own password to change, and blocks of grants.
So such changes are refused at two thirds of the room, before `CREATE` is, and an administrator's have a quarter more than anything else.

**Not chosen.** Skipping an empty change at the gateway: a `REVOKE` would then miss a `GRANT` that is logged but in no epoch yet.

**Cost.** Old catalogs can take a thirty-second of `--memory` more.

**Test.** `a_grant_that_changes_nothing_is_not_kept` in `gateway/tests/clients/rights.rs`, and the test of limits in `node/src/memory.rs`.
