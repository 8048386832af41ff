# A backup never tried a slow request again

**Found by** an independent test against a stand-in for S3, run by a model.

**How it showed.** One write that got a 503 after 185 s failed the whole backup. A restore gave up on 503 after 2 s, and an expired token was tried for two minutes.

**Cause.** The two minutes of retries counted from the request's start. Reads and listings had none, and no refusal counted as final.

**Fix.** Every request goes through one loop, whose time counts from the first failure. It knows a few refusals that no waiting ends.

**Test.** `what_may_pass_is_tried_for_minutes_from_its_first_failure` (`backup/place.rs`).
