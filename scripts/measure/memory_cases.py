"""Statements and loads that need far more than a node's memory, unless they are held within it.

A case returns its outcome, and raises `CaseError` if that is wrong.
"""

import hashlib
import select
import time
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, suppress
from dataclasses import dataclass

import psycopg

from measure.limited import CaseError, Connection, Limited

Run = Callable[[Limited, int], str]
# Statements, each with its answer.
Job = list[tuple[str, int | None]]
TABLES = """CREATE TABLE s (ts timestamptz, k int, n int, x text);
CREATE TABLE d (k int PRIMARY KEY, price int, note text); CREATE TABLE t (n int, k int)"""
SLOW_LENGTH = "length(replace(repeat(n::text, 20000), '1', '22'))"
SQLSTATE = psycopg.pq.DiagnosticField.SQLSTATE
MESSAGE = psycopg.pq.DiagnosticField.MESSAGE_PRIMARY


@dataclass
class Case:
    run: Run
    size: int
    small_size: int
    cap_mib: int
    disk_gb: float


CASES: dict[str, Case] = {}


def case(size: int, small: int, cap_mib: int = 1024, disk_gb: float = 0.2) -> Callable[[Run], Run]:
    def register(run: Run) -> Run:
        CASES[run.__name__.replace("_", "-")] = Case(run, size, small, cap_mib, disk_gb)
        return run

    return register


def expect(got: object, wanted: object) -> str:
    if got != wanted:
        raise CaseError(f"got {got}, not {wanted}")
    return "right"


def right_or_refused(nodes: Limited, query: str, wanted: object, code: str = "53200") -> str:
    try:
        return expect(nodes.sql(query), wanted)
    except psycopg.Error as error:
        if error.sqlstate != code:
            raise
        return f"`{error.sqlstate}`"


def create(nodes: Limited, view: str | None, *more: str) -> None:
    for statement in TABLES.split(";") + [f"CREATE MATERIALIZED VIEW v AS {view}"] * bool(view):
        nodes.sql(statement)
    for statement in *more, "FLUSH":
        nodes.sql(statement)


def insert(nodes: Limited, table: str, columns: str, rows: int, each: int = 250_000) -> None:
    for first in range(1, rows + 1, each):
        series = f"generate_series({first}, {min(rows, first + each - 1)}) n"
        nodes.sql(f"INSERT INTO {table} SELECT {columns} FROM {series}")
    nodes.sql("FLUSH")


def begin(nodes: Limited) -> None:
    """Leaves what has been loaded so far out of the stall."""
    nodes.sql("SELECT 1 FROM v LIMIT 1")
    nodes.sql("FLUSH")
    time.sleep(0.5)
    nodes.forget_stall()


def how_many(made: int, wanted: int, least: int) -> str:
    """Fails unless all were made, or at least so many before one was refused."""
    expect(min(made, least), min(wanted, least))
    return "right" if made == wanted else f"{made:,} are made, then `53200`"


def slow_total(rows: int) -> int:
    return sum(20_000 * (len(str(n)) + str(n).count("1")) for n in range(1, rows + 1))


@case(1_000_000, 100_000, disk_gb=0.5)
def wide_update(nodes: Limited, rows: int) -> str:
    create(nodes, "SELECT n, note FROM s JOIN d USING (k)", "INSERT INTO d VALUES (1, 1, '')")
    insert(nodes, "s", "now(), 1, n", rows)
    begin(nodes)
    nodes.sql("UPDATE d SET note = repeat('x', 1000)")
    return expect(nodes.sql("SELECT sum(length(note)) FROM v"), rows * 1000)


@case(50_000, 2_000, disk_gb=1.3)
def many_to_many(nodes: Limited, rows: int) -> str:
    create(nodes, "SELECT s.n, t.n AS m FROM s JOIN t USING (k)")
    insert(nodes, "s", "now(), n % 100, n", rows)
    begin(nodes)
    insert(nodes, "t", "n, n % 100", 50_000)
    return expect(nodes.sql("SELECT count(*) FROM v"), rows * 500)


@case(20_000, 2_000, cap_mib=512)
def wide_value(nodes: Limited, rows: int) -> str:
    create(nodes, "SELECT n, note FROM s JOIN d USING (k)")
    nodes.sql("INSERT INTO d VALUES (1, 1, repeat('x', 120000))")
    begin(nodes)
    insert(nodes, "s", "now(), 1, n", rows)
    try:
        return expect(nodes.sql("SELECT count(*) FROM v"), rows)
    except psycopg.errors.ConfigurationLimitExceeded:
        # One backlog may make 16 GiB in a partition before it takes a RESUME.
        expect(rows * 120_000 > 16 * 2**30, True)
    nodes.sql("ALTER MATERIALIZED VIEW v RESUME")
    return expect(nodes.sql("SELECT count(*) FROM v"), rows) + ", after a `RESUME`"


@case(4_000, 1_000, disk_gb=1)
def wide_restart(nodes: Limited, rows: int) -> str:
    create(nodes, "SELECT n, x FROM s")
    insert(nodes, "s", "now(), 1, n, repeat(md5(n::text), 3125)", rows, each=40)
    nodes.restart()
    return expect(nodes.sql("SELECT sum(length(x)) FROM v"), rows * 100_000)


@case(20_000_000, 200_000, disk_gb=3)
def leaving_now(nodes: Limited, rows: int) -> str:
    create(nodes, "SELECT n FROM s WHERE ts > now()")
    due = time.time() + 5 + rows / 100_000
    insert(nodes, "s", f"to_timestamp({due}), 1, n", rows)
    begin(nodes)
    shown = nodes.sql(f"SELECT count(*) FROM v HAVING now() < to_timestamp({due})")
    was_loaded = shown is not None and expect(shown, rows)
    time.sleep(max(0, due - time.time()))
    # FLUSH may be met by an epoch that was pinned before then, in which the rows rightly remain.
    while not nodes.sql(f"SELECT now() >= to_timestamp({due})"):
        if time.time() > due + 300:
            raise CaseError("now() stands still")
        time.sleep(0.05)
    outcome = expect(nodes.sql("SELECT count(*) FROM v"), 0)
    return outcome if was_loaded else f"{outcome}, but loading ended after the rows had left"


@case(20_000, 1_000)
def slow_expression(nodes: Limited, rows: int) -> str:
    create(nodes, f"SELECT n, {SLOW_LENGTH} AS size FROM s")
    insert(nodes, "s", "now(), 1, n", rows)
    return expect(nodes.sql("SELECT sum(size) FROM v"), slow_total(rows))


@case(20_000, 1_000)
def slow_aggregate(nodes: Limited, rows: int) -> str:
    create(nodes, f"SELECT k, sum({SLOW_LENGTH}) AS size FROM s GROUP BY 1")
    insert(nodes, "s", "now(), 1, n", rows)
    return expect(nodes.sql("SELECT sum(size) FROM v"), slow_total(rows))


@case(10_000_000, 1_000_000, disk_gb=1)
def one_copy(nodes: Limited, rows: int) -> str:
    create(nodes, "SELECT n, k FROM t WHERE k > 0")
    try:
        with nodes.connect() as connection, connection.cursor().copy("COPY t FROM STDIN") as copy:
            for first in range(0, rows, 10_000):
                copy.write("".join(f"{n}\t1\n" for n in range(first, min(rows, first + 10_000))))
    except psycopg.errors.OutOfMemory:
        expect(nodes.sql("SELECT count(*) FROM t"), 0)
        return "`53200`"
    nodes.sql("FLUSH")
    return expect(nodes.sql("SELECT count(*) FROM v"), rows)


@case(20_000_000, 300_000, disk_gb=12)
def new_price(nodes: Limited, rows: int) -> str:
    view = "SELECT n, n::bigint * price AS cost FROM s JOIN d USING (k)"
    create(nodes, view, "INSERT INTO d VALUES (1, 1, '')")
    insert(nodes, "s", "now(), 1, n", rows)
    begin(nodes)
    nodes.sql("UPDATE d SET price = 2")
    return expect(nodes.sql("SELECT sum(cost) FROM v"), rows * (rows + 1))


@case(1_500_000, 1_500_000)
def large_pattern(nodes: Limited, parts: int) -> str:
    return right_or_refused(nodes, f"SELECT 'q' ~ repeat('ab.c', {parts})", False, "54000")


@case(8_192, 200)
def pattern_per_row(nodes: Limited, rows: int) -> str:
    matches = "g::text ~ (repeat('[a-z]{1,20}.c', 100) || g)"
    query = f"SELECT count(*) FROM generate_series(1, {rows}) g WHERE {matches}"
    return expect(nodes.sql(query), 0)


@case(8_192, 8_192, cap_mib=512)
def wide_expression(nodes: Limited, rows: int) -> str:
    query = f"SELECT max(length(repeat('x', 100000) || g)) FROM generate_series(1, {rows}) g"
    return right_or_refused(nodes, query, 100_000 + len(str(rows)))


@case(100_000, 100_000)
def wide_replace(nodes: Limited, length: int) -> str:
    query = f"SELECT length(replace(repeat('x', {length}), 'x', repeat('y', 50000)))"
    return right_or_refused(nodes, query, length * 50_000)


@case(12_000, 12_000)
def running_string_agg(nodes: Limited, rows: int) -> str:
    running = f"string_agg(md5(g::text), '') OVER (ORDER BY g) s FROM generate_series(1, {rows}) g"
    return right_or_refused(nodes, f"SELECT max(length(s)) FROM (SELECT {running}) z", rows * 32)


@case(14, 14)
def chained_ctes(nodes: Limited, depth: int) -> str:
    create(nodes, None, "INSERT INTO t VALUES (1, 1)")
    step = "SELECT CASE WHEN n > 0 THEN n + 1 ELSE n - 1 END AS n FROM"
    ctes = "".join(f", c{level + 1} AS ({step} c{level})" for level in range(depth))
    query = f"WITH c0 AS (SELECT n FROM t){ctes} SELECT n FROM c{depth} WHERE n > 0"
    return expect(nodes.sql(query), depth + 1)


@case(600, 100, cap_mib=512)
def prepared_statements(nodes: Limited, count: int) -> str:
    outcomes: Counter[str] = Counter()
    with nodes.connect() as connection:
        for number in range(count):
            text = f"SELECT {number}, '{'x' * 500_000}'".encode()
            result = connection.pgconn.prepare(f"s{number}".encode(), text)
            code = result.error_field(SQLSTATE)
            outcomes[code.decode() if code else "kept"] += 1
        expect(set(outcomes) - {"kept", "53200"}, set())
        expect(connection.pgconn.exec_prepared(b"s0", []).get_value(0, 0), b"0")
    return f"{outcomes['kept']} are kept, then `53200`" if outcomes["53200"] else "all are kept"


@case(1_600_000, 20_000, cap_mib=256, disk_gb=0.8)
def write_names(nodes: Limited, count: int) -> str:
    def write(number: int, numbers: range) -> None:
        with nodes.connect(number) as connection:
            for first in range(0, len(numbers), 50):
                names = (hashlib.md5(b"%d" % n).hexdigest() for n in numbers[first : first + 50])
                one = "SET write_id = '{}'; BEGIN; INSERT INTO t VALUES (1, 1); COMMIT;"
                text = "".join(map(one.format, names)).encode()
                # The driver's own handling of each result would set the pace.
                while code := (result := connection.pgconn.exec_(text)).error_field(SQLSTATE):
                    if code != b"40001":
                        raise CaseError(f"{code!r}: {result.error_field(MESSAGE)!r}")

    def write_all(numbers: range, writers: int = max(128, count // 25_000)) -> None:
        with ThreadPoolExecutor(writers) as pool:
            list(pool.map(lambda at: write(at, numbers[at::writers]), range(writers)))

    create(nodes, None)
    nodes.sql("ALTER SYSTEM SET write_id_retention = '1 day'")
    write_all(range(count))
    nodes.restart()
    write_all(range(0, count, 17))
    nodes.sql("FLUSH")
    return expect(nodes.sql("SELECT count(*) FROM t"), count)


@case(2_000, 300, disk_gb=0.3)
def many_tables(nodes: Limited, count: int) -> str:
    made = 0
    with nodes.connect() as connection, suppress(psycopg.errors.OutOfMemory):
        while made < count:
            connection.execute(f"CREATE TABLE t{made} (n int, x text)".encode())
            connection.execute(f"INSERT INTO t{made} VALUES ({made}, 'x')".encode())
            made += 1
    nodes.restart()
    some = range(0, made, made // 20 + 1)
    expect([nodes.sql(f"SELECT n FROM t{number}") for number in some], list(some))
    return how_many(made, count, 2_000)


@case(1_000, 300, cap_mib=256, disk_gb=0.3)
def many_copies(nodes: Limited, count: int) -> str:
    """Each connection stops in the middle of a COPY of 900 kB, until all have."""
    create(nodes, None)
    connections: list[Connection] = []
    with ExitStack() as stack:
        try:
            while len(connections) < count:
                connections.append(stack.enter_context(closing(nodes.connect())))
        except psycopg.OperationalError as error:
            expect("too many connections" in str(error), True)
        for connection in connections:
            connection.pgconn.nonblocking = 0
            connection.pgconn.exec_(b"COPY t FROM STDIN")
            connection.pgconn.put_copy_data(b"1000\t1000\n" * 90_000)
            connection.pgconn.flush()
        saved = 0
        for connection in connections:
            connection.pgconn.put_copy_end()
            while result := connection.pgconn.get_result():
                code = result.error_field(SQLSTATE)
                saved += code is None
                expect(code or b"53200", b"53200")
    nodes.sql("FLUSH", 1)
    expect(nodes.sql("SELECT count(*) FROM t", 1), saved * 90_000)
    return f"{len(connections)} connect, and {saved} are saved"


@case(40, 20, cap_mib=256)
def large_messages(nodes: Limited, count: int) -> str:
    query = f"SELECT 1 -- {'x' * 20_000_000}"

    def send(_: int) -> str:
        # Only a message for which there is memory is seen to be over the limit on statements.
        try:
            return right_or_refused(nodes, query, 1, "54000")
        except psycopg.errors.OutOfMemory:
            return "`53200`"

    with ThreadPoolExecutor(min(count, 100)) as pool:
        outcomes = set(pool.map(send, range(count)))
    return " or ".join(sorted(outcomes))


@case(1_000, 400, cap_mib=256, disk_gb=0.5)
def wide_scan(nodes: Limited, rows: int) -> str:
    """Values of 1 MB go into segments, and are scanned, sorted and sent to the client."""
    create(nodes, None)
    insert(nodes, "s", "now(), 1, n, repeat(md5(n::text), 31250)", rows, each=4)
    nodes.restart()
    expect(nodes.sql("SELECT sum(length(x)) FROM s"), rows * 1_000_000)
    with nodes.connect() as connection:
        sent = sum(len(row[0]) for row in connection.cursor().stream("SELECT x FROM s"))
    expect(sent, rows * 1_000_000)
    last = max(range(1, rows + 1), key=lambda n: hashlib.md5(b"%d" % n).hexdigest())
    return right_or_refused(nodes, f"SELECT n FROM s ORDER BY x OFFSET {rows - 1}", last)


@case(2_000, 2_000, cap_mib=256)
def wide_query(nodes: Limited, rows: int) -> str:
    """Values of 100 kB pass through a filter, and through each kind of join."""
    create(nodes, None, "INSERT INTO d VALUES (1, 1, repeat('y', 100000))")
    insert(nodes, "s", "now(), 1, n, repeat('x', 100000)", rows, each=40)
    insert(nodes, "t", "n, 1", rows)
    sources = (
        "x FROM s WHERE k = 1",
        "x FROM s JOIN t USING (n)",
        "note FROM t LEFT JOIN d USING (k)",
        "note FROM t, d WHERE t.n >= d.k",
        "note FROM t, d",
    )
    total = "SELECT sum(length(x)) FROM (SELECT {}) z (x) HAVING max(x) > ''"
    for source in sources:
        expect(nodes.sql(total.format(source)), rows * 100_000)
    return "right"


def copy_rows(nodes: Limited, table: str, rows: int, line: Callable[[int], str]) -> None:
    with nodes.connect() as connection, connection.cursor().copy(f"COPY {table} FROM STDIN") as to:
        for first in range(0, rows, 1000):
            to.write("".join(map(line, range(first, min(rows, first + 1000)))))
    nodes.sql("FLUSH")


@case(10_000_000, 500_000, disk_gb=2)
def many_groups(nodes: Limited, rows: int) -> str:
    """One write, each of whose rows is a group."""
    create(nodes, "SELECT n, count(*) AS c, max(k) AS most FROM t GROUP BY 1")
    try:
        nodes.sql(f"INSERT INTO t SELECT n, 1 FROM generate_series(1, {rows}) n; FLUSH")
    except psycopg.errors.OutOfMemory:
        return expect(nodes.sql("SELECT count(*) FROM t"), 0) and "`53200`"
    return expect(nodes.sql("SELECT sum(c) FROM v"), rows)


@case(50, 5, cap_mib=256, disk_gb=1.5)
def together(nodes: Limited, rounds: int) -> str:
    """Wide rows, new groups, deletions, a sort, a scan and long messages, all at the same time."""
    groups = (
        "CREATE MATERIALIZED VIEW g AS SELECT n, count(*) AS c, max(k) AS most FROM t GROUP BY 1"
    )
    kept = "CREATE TABLE u (n int)", "CREATE MATERIALIZED VIEW w AS SELECT n FROM u"
    create(nodes, "SELECT n, x FROM s", groups, *kept)
    series = "FROM generate_series(1, {}) n".format
    scattered = "INSERT INTO t SELECT n * (random() * 1000)::int, 1 " + series(200_000)
    wide = "INSERT INTO s SELECT now(), 1, n, repeat(md5(n::text), 3125) " + series(20)
    digests = "SELECT md5(n::text) AS x " + series(200_000)
    jobs: tuple[Job, ...] = (
        [(wide, None)],
        [(scattered, None)],
        [(f"INSERT INTO u SELECT n {series(100_000)}; FLUSH", None), ("DELETE FROM u", None)],
        [(f"SELECT length(x) FROM ({digests}) z ORDER BY x OFFSET 199999", 32)],
        [("SELECT coalesce(min(length(x)), 100000) FROM s", 100_000)],
        [(f"SELECT 1 -- {'x' * 5_000_000}", 1)],
    )

    def repeat(job: Job) -> int:
        outcomes = [right_or_refused(nodes, *each) for _ in range(rounds) for each in job]
        return outcomes.count("right")

    with ThreadPoolExecutor(len(jobs)) as pool:
        done = list(pool.map(repeat, jobs))
    nodes.sql("FLUSH")
    expect(min(done) > 0, True)
    expect(nodes.sql("SELECT count(*) FROM v"), done[0] * 20)
    expect(nodes.sql("SELECT sum(c) FROM g"), done[1] * 200_000)
    expect(nodes.sql("SELECT count(*) FROM w"), nodes.sql("SELECT count(*) FROM u"))
    refused = rounds * sum(map(len, jobs)) - sum(done)
    return "right" + f", and `53200` for {refused}" * bool(refused)


@case(2_000, 400, cap_mib=256, disk_gb=0.3)
def packed_write(nodes: Limited, rows: int) -> str:
    """One write of 1 MB values that compress to nothing, which a view keeps."""
    create(nodes, "SELECT n, x FROM s")
    try:
        copy_rows(nodes, "s (n, x)", rows, lambda n: f"{n}\t{'x' * 1_000_000}\n")
    except psycopg.errors.OutOfMemory:
        return expect(nodes.sql("SELECT count(*) FROM s"), 0) and "`53200`"
    return expect(nodes.sql("SELECT sum(length(x)) FROM v"), rows * 1_000_000)


@case(5_000_000, 300_000, disk_gb=1)
def huge_delete(nodes: Limited, rows: int) -> str:
    create(nodes, "SELECT n FROM t")
    insert(nodes, "t", "n, 1", rows)
    begin(nodes)
    outcome = right_or_refused(nodes, "DELETE FROM t WHERE k = 1", None)
    expect(nodes.sql("SELECT count(*) FROM v"), 0 if outcome == "right" else rows)
    return outcome


@case(2_000, 400, cap_mib=256, disk_gb=0.3)
def wide_delete(nodes: Limited, rows: int) -> str:
    """One DELETE of 100 kB values that compress to nothing, which two views keep."""
    create(nodes, "SELECT n, x FROM s", "CREATE MATERIALIZED VIEW w AS SELECT x, k, n FROM s")
    insert(nodes, "s", "now(), 1, n, repeat('x', 100000)", rows, each=40)
    begin(nodes)
    outcome = right_or_refused(nodes, "DELETE FROM s WHERE k = 1", None)
    nodes.sql("DELETE FROM s WHERE n <= 70")
    expect(nodes.sql("SELECT count(*) FROM w"), 0 if outcome == "right" else rows - 70)
    return outcome


@case(2_000, 300, cap_mib=256, disk_gb=0.3)
def wide_views(nodes: Limited, rows: int) -> str:
    """Equal values of 100 kB go into six views, of which five keep them all in one partition."""
    others = (
        f"CREATE MATERIALIZED VIEW w{at} AS SELECT x, n + {at} AS n FROM s" for at in range(5)
    )
    create(nodes, "SELECT n, x FROM s", *others)
    insert(nodes, "s", "now(), 1, n, repeat('x', 100000)", rows, each=40)
    expect(nodes.sql("SELECT count(*) FROM w4"), rows)
    return expect(nodes.sql("SELECT sum(length(x)) FROM v"), rows * 100_000)


@case(4_000, 600, cap_mib=256, disk_gb=0.3)
def wide_fill(nodes: Limited, rows: int) -> str:
    """A view is filled from a keyed table's values of 100 kB, which all fall in one group."""
    create(nodes, None)
    insert(nodes, "d", "n, 1, repeat(md5(n::text), 3125)", rows, each=20)
    nodes.sql("CREATE MATERIALIZED VIEW v AS SELECT price, max(note) AS note FROM d GROUP BY 1")
    last = max(hashlib.md5(b"%d" % n).hexdigest() for n in range(1, rows + 1))
    return expect(nodes.sql("SELECT left(note, 32) FROM v"), last)


@case(900_000, 300_000, disk_gb=0.3)
def replaced_view(nodes: Limited, rows: int) -> str:
    """A view gets another query under a reader that has history."""
    create(nodes, None, "INSERT INTO d VALUES (1, 1, '')")
    expiring = "WITH (time_column = 'ts', retention = '1 second')"
    nodes.sql(f"CREATE TABLE brief (ts timestamptz, n int) {expiring}")
    nodes.sql("CREATE MATERIALIZED VIEW v AS SELECT n, k FROM t")
    both = "SELECT n FROM brief UNION ALL SELECT k FROM v"
    nodes.sql(f"CREATE MATERIALIZED VIEW total AS SELECT sum(n) AS n FROM ({both}) b")
    nodes.sql("INSERT INTO brief VALUES (now(), 7)")
    insert(nodes, "t", "n, 1", rows)
    time.sleep(2)
    begin(nodes)
    replace = "CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT n, k * 2 AS k FROM t"
    nodes.sql(replace)
    expect(nodes.sql("SELECT n FROM total"), 7 + rows * 2)
    return "right"


@case(2_000, 200, cap_mib=256)
def dropped_tables(nodes: Limited, count: int) -> str:
    """A table of 1,600 columns is made and dropped again and again."""
    columns, made = ", ".join(f"column_{number} int" for number in range(1600)), 0
    with nodes.connect() as connection, suppress(psycopg.errors.OutOfMemory):
        while made < count:
            connection.execute(f"CREATE TABLE t{made} ({columns})".encode())
            connection.execute(f"DROP TABLE t{made}".encode())
            made += 1
    nodes.restart()
    return how_many(made, count, 100)


def right_or_suspended(nodes: Limited, query: str, wanted: object) -> str:
    try:
        return expect(nodes.sql(query), wanted)
    except psycopg.errors.ConfigurationLimitExceeded as error:
        return expect("out of memory" in str(error), True) and "suspended, for memory"


@case(3_000_000, 100_000, disk_gb=3)
def window_partition(nodes: Limited, rows: int) -> str:
    create(nodes, "SELECT n, x, rank() OVER (ORDER BY n) AS r FROM s")
    insert(nodes, "s", "now(), 1, n, md5(n::text)", rows)
    expect(nodes.sql("SELECT max(r) FROM v"), rows)
    nodes.sql("INSERT INTO s VALUES (now(), 1, 0, 'before all the others'); FLUSH")
    return expect(nodes.sql("SELECT sum(r - n) FROM v"), rows + 1)


@case(3_000_000, 200_000, disk_gb=0.5)
def median_group(nodes: Limited, rows: int) -> str:
    create(nodes, "SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY n) AS n FROM t")
    insert(nodes, "t", f"n::bigint * 7919 % {rows}, 1", rows)
    return expect(nodes.sql("SELECT n FROM v"), (rows - 1) / 2)


@case(20, 20, cap_mib=256)
def wide_row(nodes: Limited, rows: int) -> str:
    """Each row of a view needs three texts of 60 MB on its way."""
    create(nodes, "SELECT k, length(reverse(lower(repeat('X', n)))) AS size FROM s")
    insert(nodes, "s", "now(), n, 60000000", rows)
    return right_or_suspended(nodes, "SELECT sum(size) FROM v", rows * 60_000_000)


@case(2_000_000, 100_000, disk_gb=1.2)
def lost_extreme(nodes: Limited, rows: int) -> str:
    """The greatest value leaves a group, all of whose other rows must then be read."""
    create(nodes, "SELECT price, max(n) AS most FROM t JOIN d USING (k) GROUP BY 1")
    insert(nodes, "d", "n, 0, md5(n::text)", rows, each=50_000)
    insert(nodes, "t", "n, n", rows)
    begin(nodes)
    nodes.sql(f"DELETE FROM d WHERE k = {rows}; FLUSH")
    return expect(nodes.sql("SELECT most FROM v"), rows - 1)


def next_result(connection: Connection) -> psycopg.pq.abc.PGresult | None:
    """Lets other threads run while it waits, which the driver's own call does not."""
    while connection.pgconn.is_busy():
        (waiting := select.poll()).register(connection.pgconn.socket, select.POLLIN)
        waiting.poll()
        connection.pgconn.consume_input()
    return connection.pgconn.get_result()


@case(200, 30, cap_mib=256)
def slow_readers(nodes: Limited, count: int) -> str:
    """Each client asks for 100 MB, and reads nothing until all have."""
    create(nodes, "SELECT n, x FROM s")
    insert(nodes, "s", "now(), 1, n, repeat(md5(n::text), 312)", 10_000, each=400)
    begin(nodes)
    with ExitStack() as stack:
        connections = [stack.enter_context(closing(nodes.connect(n))) for n in range(count)]
        for number, connection in enumerate(connections):
            connection.pgconn.nonblocking = 0
            connection.pgconn.send_query(b"SELECT x FROM v" if number % 2 else b"SELECT x FROM s")
        time.sleep(3)

        def is_whole(connection: Connection) -> bool:
            connection.pgconn.set_single_row_mode()
            rows, code = 0, None
            while result := next_result(connection):
                rows += result.ntuples
                code = code or result.error_field(SQLSTATE)
            return bool(expect(code or rows, b"53200" if code else 10_000)) and not code

        with ThreadPoolExecutor(count) as pool:
            whole = sum(pool.map(is_whole, connections))
    expect(whole > 0, True)
    return f"{whole} get their rows" + ", and the others `53200`" * (whole < count)


@case(200, 60, cap_mib=256)
def wide_tables(nodes: Limited, count: int) -> str:
    """Tables of 1,600 columns, each with a row, and a restart."""
    columns, made = ", ".join(f"column_{number} int" for number in range(1600)), 0
    with suppress(psycopg.errors.OutOfMemory):
        while made < count:
            nodes.sql(f"CREATE TABLE t{made} ({columns})")
            made += 1
            expect(right_or_refused(nodes, f"INSERT INTO t{made - 1} VALUES (1)", None), "right")
    nodes.restart()
    expect([nodes.sql(f"SELECT count(*) FROM t{number}") for number in range(made)], [1] * made)
    return how_many(made, count, 30)


@case(100, 10, cap_mib=256)
def many_views(nodes: Limited, count: int) -> str:
    create(nodes, None)
    made = 0
    with suppress(psycopg.errors.OutOfMemory):
        while made < count:
            query = f"SELECT price, sum(n + {made}) AS total FROM t JOIN d USING (k) GROUP BY 1"
            nodes.sql(f"CREATE MATERIALIZED VIEW v{made} AS {query}")
            made += 1
    nodes.sql("INSERT INTO d VALUES (1, 1, ''); INSERT INTO t VALUES (1, 1); FLUSH")
    expect(nodes.sql(f"SELECT total FROM v{made - 1}"), made)
    return how_many(made, count, 100)


@case(200_000, 2_000, cap_mib=256, disk_gb=0.3)
def many_segments(nodes: Limited, rows: int) -> str:
    """Rows of 1,600 columns, each of which has its bounds in the list for every segment."""
    create(nodes, None)
    nodes.sql(f"CREATE TABLE wide ({', '.join(f'c{number} bigint' for number in range(1600))})")
    saved = 0
    with suppress(psycopg.errors.OutOfMemory):
        while saved < rows:
            nodes.sql("INSERT INTO wide (c0) SELECT n FROM generate_series(1, 200) n")
            saved += 200
    nodes.sql("FLUSH")
    expect(nodes.sql("SELECT count(*) FROM wide"), saved)
    # Only this stream was refused, so only it can show that the room comes back.
    nodes.sql("TRUNCATE wide")
    deadline = time.time() + 300
    while right_or_refused(nodes, "INSERT INTO wide (c0) VALUES (1)", None) != "right":
        expect(time.time() < deadline, True)
        time.sleep(0.5)
    return how_many(saved, rows, 10_000)
