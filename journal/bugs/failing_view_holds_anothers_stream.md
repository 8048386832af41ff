# A role's failing view keeps another's stream from expiring

**Found by** a review of rights, run by a model.

**How it shows.** A role with `CREATE` and `SELECT` makes a view that fails. The stream's expired rows stay on disk, and can be read.

**Cause.** A failing view holds its streams, so that the row on which it fails can still be corrected. Without that it would fail for good.

**Fix.** Such a hold [lapses](../lapsing-holds.md).

**Test.** `lapsing.rs` in `meta` and in `keeping`.
