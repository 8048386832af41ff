# A new row arrived expired after an upgrade

**Found by.** Reading the rule for lengthened retentions.

**How it shows.** A row whose time was behind the earlier release's cutoff was hidden, though it was within the new length. With a
retention of hours on a `timestamp` west of UTC, that hit fresh rows for 12 hours.

**Cause.** The former cutoff stood still for all rows, whenever they were written.

**Fix.** It [binds only the rows that had been saved](../retention-length.md#changing-a-retention) before the change.

**Tests.** `former_retentions` in `catalog`, and `check_stored_retentions` in `keeping`.
