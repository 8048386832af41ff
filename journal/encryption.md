# Encryption between nodes

Nodes already proved a shared secret to each other, but then talked in the clear. We wanted encryption
to be the default, which rules out asking an operator for 600 certificates.

| option | why not |
|---|---|
| Certificates from the operator | A second thing to hand out and renew, and it would stay off. |
| A key pair derived from the secret | Any stranger who connects gets the public key, and can try guesses of the secret against it at leisure. |
| Our own cipher under the frames | TLS has been examined, and ours would not be. |

We use TLS with a throwaway certificate that proves nothing, and mix the session's exported key into
the two proofs of the secret, as SCRAM's channel binding does. Someone in the middle has two sessions,
and cannot pass a proof from one to the other. A test does just that.

Two nodes on loopback skip it, since three replicas on one machine would pay for every byte twice. The
choice is not left to the peer's address alone: a port on loopback may be forwarded, so a node that
listens anywhere else always encrypts, and so do the commands.

All figures for separate machines include it. We did not measure its cost apart.
