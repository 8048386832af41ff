"""Promise: only those who were given the secret have it. Known from
journal/bugs/secret_can_be_guessed_offline.md, and docs/tls.md warns of it.

Trigger: the cluster's secret is a phrase that a person chose. A client fetches the default certificate
without logging in. With the node stopped, it checks that against the authorities of three phrases.
Right: the node refuses such a secret, or the certificate confirms none of them.
Control: a random secret.
"""

import ssl
import subprocess
import sys

from _roles import CONTROL, verdict

from lab import Cluster

PHRASES = ["tidemark-staging-2027", "tidemark-production-2027", "tidemark-testing-2027"]
cluster, confirmed = Cluster(sys.argv[1], nodes=1), []
if not CONTROL:
    (cluster.folder / "secret").write_text(PHRASES[1])
try:
    cluster.__enter__()
except RuntimeError as refusal:
    assert "secret" in str(refusal), refusal
    verdict([], "the phrase is refused")
try:
    node, folder = cluster.nodes[1], cluster.folder
    cluster.kill(1)
    node.flags[node.flags.index("--tls") + 1] = "on"
    cluster.start(1)
    cluster.wait_whole()
    (folder / "node.pem").write_text(ssl.get_server_certificate((node.host, 8433)))
    cluster.kill(1)
    (folder / "phrase").touch(0o600)
    for phrase in PHRASES:
        (folder / "phrase").write_text(phrase)
        authority = subprocess.run(
            [cluster.binary, "authority", "--secret-file", folder / "phrase"],
            capture_output=True,
            check=False,
        )
        (folder / "ca.pem").write_bytes(authority.stdout)
        check = subprocess.run(
            ["openssl", "verify", "-CAfile", folder / "ca.pem", folder / "node.pem"],
            capture_output=True,
            check=False,
        )
        confirmed += [phrase] * (check.returncode == 0)
finally:
    cluster.__exit__()
verdict(
    [f"expected the certificate to tell nothing, but it confirms the secret {confirmed}"]
    * bool(confirmed),
    "it confirms no phrase",
)
