# A backup failed on one conflict

**Found by** an independent test against a stand-in for S3, run by a model.

**How it showed.** One 409 `OperationAborted` ended a backup with "already exists".

**Cause.** The library maps 409 to `AlreadyExists`, and only its generic errors were tried again.

**Fix.** That is tried again too. No write of ours is conditional, so it cannot mean anything else.

**Test.** `what_may_pass_is_tried_for_minutes_from_its_first_failure` (`backup/place.rs`).
