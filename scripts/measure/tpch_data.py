"""TPC-H's tables and queries, both from the tpchgen project."""

import json
import re
import subprocess
import sys
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
from adbc_driver_flightsql import dbapi

from measure.binary import ROOT
from measure.cluster import Cluster, ingest

TABLES = ["region", "nation", "supplier", "customer", "part", "partsupp", "orders", "lineitem"]
# The first makes a bulk load, whose rows go home at once. The second does not.
BULK_ROWS, TRICKLE_ROWS = 50_000, 15_000
STILL_FOR_S = 8
WRITERS = 6
SAVE_WITHIN_S = 120
TYPES = {
    "int32": "int",
    "int64": "bigint",
    "date32[day]": "date",
    "decimal128(15, 2)": "numeric(15,2)",
}

# The specification's parameters for validation, and the limits that it states in words.
PARAMETERS = [
    "90",
    "15|BRASS|EUROPE",
    "BUILDING|1995-03-15",
    "1993-07-01",
    "ASIA|1994-01-01",
    "1994-01-01|0.06|24",
    "FRANCE|GERMANY",
    "BRAZIL|AMERICA|ECONOMY ANODIZED STEEL",
    "green",
    "1993-10-01",
    "GERMANY|{fraction:.10f}",
    "MAIL|SHIP|1994-01-01",
    "special|requests",
    "1995-09-01",
    "1996-01-01",
    "Brand#45|MEDIUM POLISHED|49|14|23|45|19|3|36|9",
    "Brand#23|MED BOX",
    "300",
    "Brand#12|Brand#23|Brand#34|1|10|20",
    "forest|1994-01-01|CANADA",
    "SAUDI ARABIA",
    "13|31|23|29|30|18|17",
]
LIMITS = {2: 100, 3: 10, 10: 20, 18: 100, 21: 100}
# Query 11 has rows that tie, and answers are compared in order.
ENDINGS = {number: f" limit {rows}" for number, rows in LIMITS.items()} | {11: ", ps_partkey"}


def queries(scale: float) -> dict[int, str]:
    """The texts are those of the crate that the tests of views use."""
    listing = subprocess.check_output(["cargo", "metadata", "--format-version=1"], cwd=ROOT)
    crate = next(it for it in json.loads(listing)["packages"] if it["name"] == "tpchgen")
    source = (Path(crate["manifest_path"]).parent / "src/q_and_a/queries.rs").read_text()
    found = re.findall(r'const Q(\d+): &str = r#"(.*?)"#', source, re.DOTALL)
    return {int(number): filled(int(number), text, scale) for number, text in found}


def filled(number: int, text: str, scale: float) -> str:
    values = PARAMETERS[number - 1].format(fraction=0.0001 / scale).split("|")
    text = re.sub(r":(\d+)", lambda it: values[int(it[1]) - 1], text.replace(" day (3)", " day"))
    statements = text.replace(":s", "").split(";")
    if len(statements) > 2:
        # The one query that makes a view of its own has it as a WITH query here.
        view = statements[0].replace("create view", "with").replace(") as", ") as (")
        return f"{view}) {statements[1]}"
    return statements[0] + ENDINGS.get(number, "")


def generate(scale: float, folder: Path) -> dict[str, Path]:
    generator = Path(sys.executable).parent / "tpchgen-cli"
    command = [str(generator), "parquet", "-s", str(scale), f"--output-dir={folder}"]
    subprocess.run(command, check=True, capture_output=True)
    return {table: folder / f"{table}.parquet" for table in TABLES}


def load(nodes: Cluster, files: dict[str, Path], goes_home: bool) -> None:
    """Each table is a stream, sharded by its first column. Each write has a producer of its own,
    so rows land in any region, from where the cluster moves them to their homes."""
    rows_per_write = BULK_ROWS if goes_home else TRICKLE_ROWS
    writes = []
    with nodes.cursor(0) as cursor:
        cursor.execute(f"ALTER SYSTEM SET compaction_delay = '{'1s' if goes_home else '1 hour'}'")
        # Moved rows are purged from where they were once no epoch of the history has them there.
        cursor.execute("ALTER SYSTEM SET epoch_history = '5s'")
        for table, path in files.items():
            file = pq.ParquetFile(path)
            schema = file.schema_arrow
            columns = (f"{it.name} {TYPES.get(str(it.type), 'text')} NOT NULL" for it in schema)
            options = f"WITH (shard_by = '{schema[0].name}')"
            cursor.execute(f"CREATE TABLE {table} ({', '.join(columns)}) {options}")
            writes += [(table, path, group) for group in range(file.num_row_groups)]

    def write(writer: int) -> None:
        with nodes.cursor(writer) as cursor:
            for table, path, group in writes[writer::WRITERS]:
                rows = plain(pq.ParquetFile(path).read_row_group(group, use_threads=False))
                for start in range(0, len(rows), rows_per_write):
                    save(
                        cursor, table, f"{table}-{group}-{start}", rows.slice(start, rows_per_write)
                    )

    with ThreadPoolExecutor(WRITERS) as pool:
        list(pool.map(write, range(WRITERS)))
    with nodes.cursor(0) as cursor:
        cursor.execute("FLUSH")
    moved = -1.0
    while goes_home and moved != (moved := moved_rows(nodes)):
        time.sleep(STILL_FOR_S)


def get(url: str) -> str:
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with direct.open(url, timeout=10) as response:
        return str(response.read().decode())


def moved_rows(nodes: Cluster) -> float:
    metrics = "".join(get(node["http"] + "/metrics") for node in nodes.nodes)
    return sum(
        map(float, re.findall(r"^tidemark_moved_rows_total\S* (\S+)", metrics, re.MULTILINE))
    )


def save(cursor: dbapi.Cursor, table: str, producer: str, rows: pa.Table) -> None:
    """A node with little memory refuses writes for a while. The name makes a repeat harmless."""
    deadline = time.time() + SAVE_WITHIN_S
    while True:
        try:
            ingest(cursor, table, rows, f"{producer}:1")
            return
        except dbapi.Error as error:
            if time.time() > deadline or not re.search("53200|4000[13]", str(error)):
                raise
            time.sleep(0.2)


def plain(rows: pa.Table) -> pa.Table:
    """With text in the form that Tidemark stores, and in batches that fit a gRPC message."""
    fields = [it if str(it.type) in TYPES else it.with_type(pa.string()) for it in rows.schema]
    return pa.Table.from_batches(rows.cast(pa.schema(fields)).to_batches(16_384))
