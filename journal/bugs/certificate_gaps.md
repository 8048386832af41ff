# Three kinds of certificate did not work as documented

**Found by.** An independent test of TLS, run by a model.

**How it showed.** An expired certificate replaced a valid one. One that was signed by ECDSA with SHA-512 gave no channel binding. A key on P-521 was refused.

**Cause.** Dates were never read. The parser of certificates does not know that signature, and `ring` lacks that curve.

**Fix.** A renewed certificate is used only once its dates allow, so one that is early waits. The signature is known by its identifier. The crate `p521`
signs and verifies on that curve, for nodes and for our own clients.

**Not chosen.** Refusing to start with an expired certificate: the node would take its replicas down with it. It warns.

**Cost.** One more dependency.

**Test.** `any_curve_is_bound_to_logins_and_an_expired_certificate_replaces_none` in `tidemark/tests/commands/tls.rs`.
