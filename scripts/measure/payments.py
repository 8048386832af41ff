"""Streams card payments into a local cluster, and checks every view against DuckDB.

Its keys seldom repeat, and its views are mostly joins and windows. So it shows whether a gain for
aggregates over a few busy keys has cost anything elsewhere. It can drive any build of the binary.
"""

from pathlib import Path

import numpy as np
import pyarrow as pa

from measure import stream
from measure.workload import Workload, edge_name

MERCHANTS = 20_000
CARDS = 5_000_000
TRADES = ["food", "fuel", "travel", "clothes", "games", "health", "garden"]
# A payment is captured this many writes after it was authorized, by the same edge.
CAPTURED_AFTER = 6
UNCAPTURED_ONE_IN = 25


def merchants() -> pa.Table:
    numbers = range(MERCHANTS)
    trades = [TRADES[number % len(TRADES)] for number in numbers]
    return pa.table({"merchant": pa.array(numbers, pa.int32()), "trade": trades})


def change(number: int) -> str:
    trade = TRADES[(number + 1) % len(TRADES)]
    return f"UPDATE merchants SET trade = '{trade}' WHERE merchant = {100 + number}"


class Generator:
    def __init__(self, seed: int) -> None:
        self.seed = seed

    def payments(self, edge: int, number: int, rows: int) -> dict[str, pa.Array]:
        """Those that one write authorizes. Their ids are unique, and in no order."""
        random = np.random.default_rng([self.seed, edge, number + CAPTURED_AFTER])
        serial = (np.arange(rows) + (number + CAPTURED_AFTER) * 2**20) * 64 + edge
        return {
            "payment": pa.array(serial * 48_271 % (2**47 - 115)),
            "card": pa.array(random.integers(CARDS, size=rows)),
            "merchant": pa.array((random.random(rows) ** 3 * MERCHANTS).astype(np.int32)),
            "cents": pa.array(random.lognormal(7.5, 1.2, rows).astype(np.int64)),
        }

    def write(self, edge: int, number: int, rows: int, from_s: float, to_s: float) -> pa.Table:
        captures = rows // 2 - rows // (2 * UNCAPTURED_ONE_IN)
        fresh = rows - captures
        earlier = pa.table(self.payments(edge, number - CAPTURED_AFTER, fresh)).slice(0, captures)
        both = pa.concat_tables([pa.table(self.payments(edge, number, fresh)), earlier])
        times = np.random.default_rng([self.seed, edge, number, 0]).uniform(from_s, to_s, rows)
        return pa.table(
            {
                "made_at": pa.array((times * 1e6).astype(np.int64), pa.timestamp("us", "UTC")),
                "edge": pa.repeat(edge_name(edge), rows),
                "step": ["authorized"] * fresh + ["captured"] * captures,
                **dict(zip(both.column_names, both.columns, strict=True)),
            }
        )


if __name__ == "__main__":
    stream.main(
        Workload(
            command="third-workload",
            description=__doc__,
            sql=Path(__file__).with_suffix(".sql"),
            rate=50_000,
            stream="payments",
            rows=Generator,
            dimension="merchants",
            dimension_rows=merchants,
            change=change,
        )
    )
