"""Promise: a backup has no secret, so a source's passwords and keys must be given again.

Trigger: the client's certificate and key are in one PEM file, as Kafka's own keystore has them, and
that file is given as both `tls_certificate` and `tls_key`. It works.
Right: it is refused, or neither the backup nor system.sources has the key.
Control: they are given apart.
"""

import subprocess
import sys
import tempfile
from pathlib import Path

import psycopg
from _kafka import HOST, Kafka, verdict

import lab

NEW = "openssl req -x509 -nodes -days 2 -newkey ec -pkeyopt ec_paramgen_curve:P-256"
SIGNED = (
    f"-CA ca.crt -CAkey ca.key -addext basicConstraints=CA:FALSE -addext subjectAltName=IP:{HOST}"
)

with tempfile.TemporaryDirectory() as folder:
    for name, more in (("ca", ""), ("broker", SIGNED), ("client", SIGNED)):
        command = f"{NEW} -subj /CN={name} -keyout {name}.key -out {name}.crt {more} && cat {name}.key {name}.crt >{name}.pem"
        subprocess.run(command, shell=True, cwd=folder, check=True, capture_output=True)
    pem = {file.name: file.read_text() for file in Path(folder).iterdir()}
    settings = {
        "listeners": f"PLAINTEXT://{HOST}:9091,CONTROLLER://{HOST}:9191,SSL://{HOST}:9301",
        "listener.security.protocol.map": "CONTROLLER:PLAINTEXT,PLAINTEXT:PLAINTEXT,SSL:SSL",
        "ssl.keystore.type": "PEM",
        "ssl.keystore.location": f"{folder}/broker.pem",
        "ssl.truststore.type": "PEM",
        "ssl.truststore.location": f"{folder}/ca.crt",
        "ssl.client.auth": "required",
    }
    certificate, key = (
        ("client.crt", "client.key") if "--control" in sys.argv else ("client.pem",) * 2
    )
    with Kafka(1, settings) as kafka, lab.Cluster(sys.argv[1], nodes=1) as cluster:
        kafka.topic("in")
        db = cluster.connect()
        db.execute("CREATE TABLE t (id int)")
        tls = {"tls_ca": pem["ca.crt"], "tls_certificate": pem[certificate], "tls_key": pem[key]}
        try:
            db.execute(
                "CREATE SOURCE s INTO t FROM " + kafka.options("in", brokers=f"{HOST}:9301", **tls)
            )
        except psycopg.errors.InvalidParameterValue:
            assert "--control" not in sys.argv
        assert cluster.command("backup", cluster.folder / "backup").returncode == 0
        secret, files = pem["client.key"].splitlines()[2], (cluster.folder / "backup").rglob("*")
        places = [
            f"the backup's {it.name}"
            for it in files
            if it.is_file() and secret.encode() in it.read_bytes()
        ]
        places += ["system.sources"] * (
            secret in str(db.execute("SELECT * FROM system.sources").fetchall())
        )

verdict(places and f"the private key is in {places}", "the key is not shown")
