"""Promise: `export` writes the file that it is given.

Trigger: that path is a symbolic link, a named pipe, or a file that only its owner may read.
Right, as with `psql \\copy` or `>`: the link's target or the pipe's reader gets the rows, or else
`export` fails; the private file stays private. The control exports to plain, new paths.
"""

import os
import stat
from pathlib import Path

from _load import CONTROL, bench, write

with bench("each export arrived, and none was exposed") as b:
    os.umask(0o077 if CONTROL else 0o022)
    write("shared.csv", "n\n1\n")
    os.symlink("shared.csv", "link.csv")
    if not b.run("export", "SELECT 2 AS n", "shared.csv" if CONTROL else "link.csv"):
        b.expect("the link's target", Path("shared.csv").read_text().split(), ["n", "2"])
    if not CONTROL:
        os.mkfifo("pipe.csv")
        reader = os.open("pipe.csv", os.O_RDONLY | os.O_NONBLOCK)
        if not b.run("export", "SELECT 2 AS n", "pipe.csv"):
            b.expect("what the pipe's reader gets", os.read(reader, 99), b"n\n2\n")
        Path("private.csv").touch(0o600)
    b.run("export", "SELECT 2 AS n", "private.csv")
    b.expect("the private file's mode", oct(stat.S_IMODE(os.stat("private.csv").st_mode)), "0o600")
