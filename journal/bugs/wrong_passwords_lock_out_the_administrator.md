# Wrong passwords lock out the administrator

**Found by.** A review of the code, run by a model.

**How it showed.** Twelve clients retried a stale password of `tidemark` from the administrator's address, as behind a proxy. Most logins with the right one got `28000`.

**Cause.** Guesses are limited by name and address, and a right password must wait as a wrong one does.

**Fix.** A password of 20 or more hexadecimal digits, as `up` and the manual make, cannot be guessed at any rate. So the right one is let in at once. Wrong ones are held up as before.

**Failed attempt.** We first asked for 32 digits, and lengthened the lab's password to fit. A review called that an eased test, and it was put back.

**What no server can do.** A SCRAM proof does not show whether a wrong password was tried before, so stale clients look like a guesser. A server that always tells a right password from that address
therefore answers every guess. For a password that can be guessed it must choose, and it keeps the limit. A fair queue would only turn the refusal into a client's timeout.

**Cost.** A password that a person chose can still be held up. The digits of a hash of a common word would pass for random.

**Test.** [Its script](../../scripts/bugs/mended/wrong_passwords_lock_out_the_administrator.py), and `a_flood_of_wrong_passwords_holds_up_the_administrator_only_if_it_could_guess` in `gateway/tests/clients/sessions.rs`. Only the script was seen to fail.

**Open.** [A script](../../scripts/bugs/open/wrong_passwords_hold_up_a_chosen_password.py) shows it for a password that a person chose.
