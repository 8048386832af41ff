# A backup had a private key

**Found by** an independent test of sources and sinks, run by a model.

**How it showed.** A PEM file with a certificate and its key was given as `tls_certificate`. The key was in the manifest, and in `system.sources`.

**Cause.** Secrets were known only by their options' names.

**Fix.** Of any option that has a private key, only the certificates are shown and backed up.

**Cost.** None. Older backups still have such keys.

**Test.** `a_private_key_among_certificates_is_neither_shown_nor_backed_up` (`tests/kafka/security.rs`).
