"""The clients that are written in other languages. Each finds its database in the environment."""

import os
import subprocess
from pathlib import Path
from urllib.parse import urlsplit

HERE = Path(__file__).parent


def run(command: list[str], environment: dict[str, str]) -> str:
    done = subprocess.run(
        command, env=os.environ | environment, capture_output=True, text=True, check=False
    )
    if done.returncode != 0:
        raise RuntimeError(done.stdout + done.stderr)
    return done.stdout


def java(program: str, url: str, *arguments: str) -> str:
    jar, parts = os.environ.get("JDBC_JAR", "/usr/share/java/postgresql.jar"), urlsplit(url)
    login = f"user={parts.username}&password={parts.password}"
    address = f"jdbc:postgresql://{parts.hostname}:{parts.port}{parts.path}?{login}"
    return run(["java", "-cp", jar, str(HERE / "jdbc" / program), *arguments], {"URL": address})


def node(program: str, url: str, *arguments: str) -> str:
    return run(["node", str(HERE / "node" / program), *arguments], {"URL": url})
