"""Tools whose packages need an environment of their own."""

import subprocess
import sys
from pathlib import Path

from measure import binary

HERE = Path(__file__).parent


def install(name: str) -> Path:
    venv = binary.ROOT / f"target/client-{name}"
    subprocess.run([sys.executable, "-m", "venv", venv], check=True)
    subprocess.run([venv / "bin/pip", "install", "--quiet", "-r", HERE / f"{name}.txt"], check=True)
    return venv / "bin"
