"""Promise: a file that overlaps another load by 32 rows at an end is refused, also beside that load.

Trigger: two files of 200,000 rows share 5,000, as two exports do that both have the midnight
readings. They are loaded at once, as by `xargs -P`.
Right: one is refused, or at least no row is there twice. The control loads them in turn.
"""

import subprocess

from _load import CONTROL, bench, write

with bench("no row is there twice") as b:
    for name, steps in ("monday.csv", range(0, 40)), ("tuesday.csv", range(39, 79)):
        lines = (
            f"{step},{meter},{(step * 7919 + meter * 31) % 9973}\n"
            for step in steps
            for meter in range(5000)
        )
        write(name, "step,meter,wh\n" + "".join(lines))
    for table in "first", "second", "third":
        b.sql(f"CREATE TABLE {table}_try (step int, meter int, wh int)")
        loads = []
        for name in "monday.csv", "tuesday.csv":
            loads.append(subprocess.Popen(b.argv("load", f"{table}_try", name)))
            if CONTROL:
                loads[-1].wait(120)
        assert 0 in [load.wait(120) for load in loads]
        twice = b.count(f"(SELECT 1 FROM {table}_try GROUP BY step, meter HAVING count(*) > 1) x")
        b.expect(f"doubled rows in the {table} try", twice, 0)
