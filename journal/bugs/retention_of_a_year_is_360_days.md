# A retention of a year was 360 days

**Found by.** An independent test of 0.2.0, run by a model.

**How it shows.** Under `retention = '1 year'` rows expired five or six days early, and under `'7 years'` over a month early. Views did the same.

**Cause.** The option was read like a timeout, in which a month is 30 days.

**Fix.** A retention is [the longest that its interval can be](../retention-length.md). Stored ones are lengthened at the upgrade.

**Cost.** Rows stay up to three days longer than the calendar says. Stored retentions that did mean days grow too, as from 90 to 92.

**Tests.** `no_row_expires_while_it_is_within_its_interval` in `sql`, `tests/retention.rs` in `meta`, `lengthening.rs` in `views`, and `keeping/retention.rs`.
