# Encryption

## Between nodes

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

## For clients

Passwords of Flight and HTTP went in the clear, as did all rows. TLS had to be the default off loopback
here too, but the trick above does not carry over: clients do not have the secret, and Flight drivers,
curl and Prometheus refuse a certificate that they cannot check.

| option | verdict |
|---|---|
| Refuse to start without a certificate | Safe, but the first thing that everyone would learn is `--tls off`. Kept as `--tls-cert`. |
| A self-signed certificate for each node | A client would need 600 of them, and new ones after each lost disk. |
| A random authority, kept in the meta group | Nothing to guess. But a node could not serve its probes or say that it has no cluster before it has joined, the key would lie in every data folder, and a restore would change it. |
| An authority derived from the secret | Chosen. No state, and clients can have its certificate before any node runs. |

We built only the last. It is the very option that we turned down above, and the objection stands: a
stranger can try guesses of the secret against a certificate. So the key is stretched with 600,000 rounds
of PBKDF2, which is 0.13 s for each guess and for each start of a node. There is no salt of the cluster's
own, as a cluster has no id before it is founded. That protects a middling secret, and a random one needs no
protection. Someone with a weak secret is worse off than before, unless they give their own certificate.

Ed25519 would have been simplest, since its key is its seed. Browsers do not take it, and SCRAM's channel
binding is not defined for it, so the authority uses P-256. `ring` cannot make such a key from given bytes,
which is why the `p256` crate is here. Its signatures are deterministic, so `tidemark authority` always
prints the same bytes. We assumed that `rcgen` would also choose P-256 for a node's key. `openssl s_client`
showed P-384, and we now name the curve.

The certificates never expire. A node's key lives only in its memory, and whoever can read that has the
secret too, so an expiry would buy nothing but an outage of a node that ran too long, or has a wrong clock.

### Smaller choices

- **Plain text is answered.** Closing the socket would keep a password off the wire a little more often,
  but leaves the user with "connection reset". Each port looks at the first byte, and refuses in its
  own protocol. Handshakes run in tasks of their own, so a silent client holds up nobody.
- **The listener decides, not the peer's address**, for the same reason as between nodes.
- **Probes stay open, and metrics do not.** A probe learns one bit and often cannot speak TLS. Prometheus can.
- **No TLS on a node that is all on loopback.** psql's default would take it if it were offered, and pay for it.
- **Files are watched.** We first wrote renewal on SIGHUP. But that signal is how the nodes of `up` end with
  their terminal, and tools that renew certificates in a container send none.
- **Our own adapter for `tokio-postgres`.** The benchmark's writers take the socket back after the login,
  and a ready-made adapter keeps it.

### What it costs

psql sent 6,000,000 rows of 96 bytes by binary `COPY` to one node, without and with TLS in turn. These
are nanoseconds of the node's `client` threads for a row, on a machine with a load of 130 on 32 cores:

| | runs | median |
|---|---|---|
| plain | 158, 131, 116, 143, 149, 125, 169 | 143 |
| TLS | 189, 209, 179, 183, 185, 174, 175 | 183 |

The difference is under 2% of the 2.3 CPU-seconds that a cluster spent on a million rows of the benchmark,
so we tuned nothing. A login went from 0.8 ms to 2.3 ms.
