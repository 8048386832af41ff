# The secret can be guessed offline

**Found by** a review of the code, run by a model.

**How it shows.** Whoever connects gets a certificate whose issuer's key follows from the secret, and can test guesses against it.

**Not fixed.** That is what lets `tidemark authority` work without a node. A salt for each cluster would stop only guesses that are
shared between clusters, and would break every client's copy of the authority. Each guess costs 600,000 rounds of PBKDF2, and the secret that the manual
and `up` make has 256 random bits, so only a secret that a person has chosen is at risk. The manual says so.
