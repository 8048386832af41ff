# A burst of guesses got past the throttle

**Found by.** An independent test of rights, run by a model.

**How it showed.** Over HTTP, the right password was let in behind 400 wrong ones that had been sent at once.

**Cause.** A wrong password was charged only once it had been hashed. A role's last right password is known without hashing, so it overtook them all.
A guesser could also leave when no answer came at once, and was never charged.

**Fix.** An address's passwords are checked in turn, and each is charged before the next is looked at. One whose client leaves during its check
counts as wrong. The administrator has a queue of its own.

**Not chosen.** Charging each password before its check, and refunding it: many clients that start together with the right one would be refused.

**Cost.** A login can wait for the hashing of earlier ones from its address.

**Test.** `a_known_password_does_not_overtake_the_guesses_before_it` in `gateway/tests/clients/http.rs`, and
`a_guess_whose_verdict_is_not_awaited_counts` in `session/src/login/throttle.rs`.
