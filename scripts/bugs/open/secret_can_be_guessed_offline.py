"""An upgraded cluster's certificate confirms a guess of its secret.

Promise: only those who were given the secret have it.
Trigger: 0.3.0 founded the cluster on a phrase. After the upgrade, a client fetches the certificate
without logging in. With the node stopped, it checks that against the authorities of two phrases.
Right: the certificate confirms neither.
Control: the secret is random.
Needs BINARY_0_3.

Known issue (Security): A cluster that an earlier release founded on a short phrase keeps that
secret, which [can be guessed offline]. Change it.
"""

import os
import ssl
import subprocess

from _keep import CONTROL, verdict
from _upgrade import finish_upgrade

from lab import Cluster

PHRASES = ["tidemark-staging-2027", "tidemark-production-2027"]


def is_confirmed(phrase):
    (guess := folder / "guess").touch(0o600)
    guess.write_text(phrase)
    authority = subprocess.check_output([cluster.binary, "authority", "--secret-file", guess])
    (folder / "ca.pem").write_bytes(authority)
    argv = ["openssl", "verify", "-CAfile", folder / "ca.pem", folder / "node.pem"]
    return subprocess.run(argv, capture_output=True, check=False).returncode == 0


cluster = Cluster(os.environ["BINARY_0_3"], nodes=1)
folder = cluster.folder
if not CONTROL:
    (folder / "secret").write_text(PHRASES[1])
with cluster:
    finish_upgrade(cluster)
    cluster.kill(1)
    node = cluster.nodes[1]
    node.flags[node.flags.index("--tls") + 1] = "on"
    cluster.start(1)
    cluster.wait_whole()
    (folder / "node.pem").write_text(ssl.get_server_certificate((node.host, 8433)))
    cluster.kill(1)
    confirmed = list(filter(is_confirmed, PHRASES))
verdict(confirmed and f"the certificate confirms the secret {confirmed}", "it confirms no phrase")
