"""Promise: `load` matches columns by name, and fails when in doubt.

Trigger: an air sensor's file has `PM1.0`, `PM2.5` and `PM10.0`; the table keeps `pm2_5` and `pm10`;
`--skip-extra-columns` is given, as `load` advises.
Right: `pm10` has the value of PM10.0, or NULL with the usual note, or the file is refused.
The control's file has no `PM1.0`.
"""

from _load import CONTROL, bench, write

with bench("pm10 does not have the value of PM1.0") as b:
    b.sql("CREATE TABLE air (ts timestamptz, pm2_5 int, pm10 int)")
    name, value = ("", "") if CONTROL else ("PM1.0,", "3,")
    write("air.csv", f"ts,{name}PM2.5,PM10.0\n2027-01-05 12:00,{value}12,48\n")
    b.run("load", "air", "air.csv", "--skip-extra-columns")
    b.expect("pm10", b.rows("SELECT pm10 FROM air"), [(48,)], [(None,)], [])
