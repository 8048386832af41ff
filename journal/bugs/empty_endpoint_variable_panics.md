# An empty variable made `backup` panic

**Found by** an independent test against a stand-in for S3, run by a model.

**How it showed.** With an empty `AWS_ENDPOINT_URL_S3` the command ended with 101. An empty `AWS_SESSION_TOKEN` was sent as a header.

**Cause.** Our checks ignored empty values, but the library had read the environment by itself.

**Fix.** It is given only the variables that have a value.

**Test.** `a_store_is_asked_nothing_without_keys_unless_the_role_is_wanted` (keeping).
