# Wrong passwords lock out the administrator

**Found by.** A review of the code, run by a model.

**How it showed.** Twelve clients retried a stale password of `tidemark` from the administrator's address, as behind a proxy. Most logins with the right one got `28000`.

**Cause.** Guesses are limited by name and address, and a right password must wait as a wrong one does.

**Fix.** A password of 20 or more hexadecimal digits, as `up` and the manual make, cannot be guessed at any rate. So the right one is let in at once. Wrong ones are held up as before.

**Failed attempt.** We first asked for 32 digits, and lengthened the lab's password to fit. A review called that an eased test, and it was put back.

**What no server can do.** A SCRAM proof does not show whether a wrong password was tried before, so stale clients look like a guesser. A server that always tells a right password from that address
therefore answers every guess. For a password that can be guessed it must choose, and it keeps the limit. A fair queue would only turn the refusal into a client's timeout.

**Cost.** A password that a person chose can still be held up. The digits of a hash of a common word would pass for random.

**Closed.** A node that is not only on loopback no longer starts with a password that would be held up. The test is `a_node_starts_with_no_secret_or_public_password_that_can_be_guessed` (`tests/commands.rs`). On loopback alone a trial may still have any password.
