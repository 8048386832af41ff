"""Logins are bound to the TLS session, and a bad new pair keeps the old certificate.

Triggers: the node's certificate is renewed with one that (1) is signed by ECDSA with SHA-512,
(2) has expired, (3) has an ECDSA key on P-521.
Expected: (1) channel binding, which the documents deny only to Ed25519 and RSA-PSS; (2) the old
one stays, so clients that verify still connect; (3) it is used, as the documents allow any
ECDSA key.
Comes: (1) none is offered; (2) it is taken, and every verifying client is locked out; (3) it is
refused.
With --control all three are valid, on P-256, and signed with SHA-256. Needs openssl and
faketime.
"""

import ssl
import subprocess
import sys
import time

import psycopg

from lab import Cluster


def issue(curve="P-256", digest="-sha256", when="now"):
    if "--control" in sys.argv:
        curve, digest, when = "P-256", "-sha256", "now"
    make = [
        "faketime",
        when,
        "openssl",
        "req",
        "-x509",
        "-newkey",
        "ec",
        "-pkeyopt",
        f"ec_paramgen_curve:{curve}",
        digest,
        "-nodes",
    ]
    make += [
        "-keyout",
        key,
        "-out",
        certificate,
        "-subj",
        f"/CN={time.time()}",
        "-addext",
        f"subjectAltName=IP:{node.host}",
    ]
    subprocess.run(make, check=True, capture_output=True)
    with open(roots, "a") as file:
        file.write(certificate.read_text())
    time.sleep(4)


def connects(**options):
    try:
        cluster.connect(1, sslmode="verify-full", sslrootcert=str(roots), **options).close()
        return True
    except psycopg.Error as error:
        print(error)


with Cluster(sys.argv[1], nodes=1) as cluster:
    node, wrong = cluster.nodes[1], []
    certificate, key, roots = (
        cluster.folder / name for name in ("cert.pem", "key.pem", "roots.pem")
    )
    issue()
    cluster.kill(1)
    node.flags = [*node.flags[2:], "--tls-cert", certificate, "--tls-key", key]
    cluster.start(1)
    cluster.wait_whole()
    issue(digest="-sha512")
    if not connects(channel_binding="require"):
        wrong.append("no channel binding under ECDSA with SHA-512")
    issue(when="2020-01-01")
    if not connects():
        wrong.append("an expired certificate replaced a valid one")
    issue(curve="P-521")
    if ssl.get_server_certificate((node.host, 8433)) != certificate.read_text():
        wrong.append("a P-521 key was refused")
if wrong:
    print(f"BUG: expected what docs/tls.md says, got: {'; '.join(wrong)}")
    sys.exit(1)
print("HOLDS: all three renewals went as documented")
