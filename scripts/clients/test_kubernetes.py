"""The pods of deploy/kubernetes.yml, as local processes with a loopback address each."""

import os
import re
import subprocess
import time
import urllib.request
from pathlib import Path
from typing import Any

import psycopg
import pytest
import yaml

MANIFESTS = Path(__file__).parents[2] / "deploy/kubernetes.yml"
SECRETS = {
    "secret": "a secret for the pods' test",
    "password": "5f1c9e07b3d24a68c0e97d41",
}
PATIENCE_S = 180


def address(pod: int) -> str:
    return f"127.{os.getpid() // 250 % 250 + 1}.{os.getpid() % 250}.{pod + 1}"


def variables(container: Any, pod: int, volume: Path) -> dict[str, str]:
    fields = {"metadata.name": f"tidemark-{pod}", "metadata.namespace": "metering"}
    found: dict[str, str] = {}
    for variable in container["env"]:
        match variable:
            case {"valueFrom": {"fieldRef": {"fieldPath": path}}}:
                value = fields.get(path, "")
            case {"valueFrom": {"secretKeyRef": {"key": key}}}:
                value = SECRETS[key]
            case _:
                value = re.sub(r"\$\((\w+)\)", lambda it: found[it[1]], variable["value"])
        value = re.sub(r"tidemark-(\d)\.tidemark-nodes", lambda it: address(int(it[1])), value)
        value = value.replace(container["volumeMounts"][0]["mountPath"], str(volume))
        found[variable["name"]] = value.replace("0.0.0.0", address(pod))
    return found


def await_probe(probe: Any, pod: int) -> None:
    url = "http://{0}:{port}{path}".format(address(pod), **probe["httpGet"])
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    deadline = time.monotonic() + PATIENCE_S
    while True:
        try:
            opener.open(url, timeout=10).close()
            return
        except OSError:
            assert time.monotonic() < deadline, f"{url} never passed"
            time.sleep(0.2)


def test_the_pods_found_a_cluster_and_restart_in_turn(
    request: pytest.FixtureRequest, tmp_path: Path
) -> None:
    binary = request.config.getoption("--binary")
    [pods] = (it for it in yaml.safe_load_all(MANIFESTS.read_text()) if it["kind"] == "StatefulSet")
    [container] = pods["spec"]["template"]["spec"]["containers"]
    numbers = range(pods["spec"]["replicas"])
    envs = [variables(container, pod, tmp_path / str(pod)) for pod in numbers]
    nodes = [subprocess.Popen([binary, *container["args"]], env=env) for env in envs]

    def connect() -> psycopg.Connection[Any]:
        url = f"postgresql://tidemark@{address(0)}:5433/tidemark"
        return psycopg.connect(url, password=SECRETS["password"], autocommit=True)

    try:
        for pod in numbers:
            await_probe(container["startupProbe"], pod)
        init = [binary, "init", "--nodes", "3", "--connect", f"{address(0)}:7433"]
        subprocess.run(init, env=envs[0], check=True)
        for pod in numbers:
            await_probe(container["readinessProbe"], pod)
        with connect() as client:
            client.execute("CREATE TABLE t AS SELECT 42 AS n")
        for pod in reversed(numbers):
            nodes[pod].terminate()
            assert nodes[pod].wait() == 0
            nodes[pod] = subprocess.Popen([binary, *container["args"]], env=envs[pod])
            await_probe(container["readinessProbe"], pod)
        with connect() as client:
            client.execute("FLUSH")
            assert client.execute("SELECT n FROM t").fetchall() == [(42,)]
    finally:
        for node in nodes:
            node.kill()
            node.wait()
