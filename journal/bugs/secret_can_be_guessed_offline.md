# The secret can be guessed offline

**Found by** a review of the code, run by a model.

**How it showed.** Whoever connects gets a certificate whose issuer's key follows from the secret. It confirmed the guess `tidemark-production-2027`.

**Cause.** That is what lets `tidemark authority` work without a node. As long as the authority is a function of the secret, and clients can check a certificate against it, so can a guesser.
A salt would be in the certificate too.

**Fix.** `init` and `up` found no cluster on a secret of under 48 bits, where a word or a number counts for at most 10. An unbroken run of 26 varied letters or digits passes too. Each guess costs 600,000 rounds of PBKDF2.

**Failed attempt.** Without that second rule, an independent test had random secrets in base 32, or of small letters only, refused.

**Not chosen.** The library `zxcvbn` judges better, but brings its dictionaries and a second engine for regular expressions. Refusing such a secret at a node's start would stop a rolling upgrade, since changing it takes a stop of all nodes.

**Cost.** Scripts that found a cluster on a short phrase fail, as do some with only 16 random characters. No estimate knows a famous sentence, and a running cluster keeps its secret.

**Test.** `a_node_waits_for_init_and_checks_the_secret_and_the_password`. It got these cases with the fix, so only the script was seen to fail.

**Closed.** A node no longer starts with such a secret, so that cluster must change it before it upgrades. That costs it one stop, and the alternative was a secret that any client could find. The test is `a_node_starts_with_no_secret_or_public_password_that_can_be_guessed` (`tests/commands.rs`).
