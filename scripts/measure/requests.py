"""Streams a web access log into a local cluster, and checks every view against DuckDB.

It has little in common with `tidemark bench`: text keys, other time buckets, and filters that share
almost nothing. So it shows whether a gain is general. It can drive any build of the binary.
"""

from pathlib import Path

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from measure import stream
from measure.workload import Workload, edge_name

SITES = 5_000
PLANS = ["free", "team", "enterprise"]
STATUSES = {200: 84, 206: 2, 301: 3, 304: 6, 401: 0.5, 403: 0.5, 404: 3, 500: 0.6, 504: 0.4}
METHODS = {"GET": 85, "POST": 10, "HEAD": 3, "PUT": 1.5, "DELETE": 0.5}
SECTIONS = [("api", ""), ("shop", ".html"), ("img", ".webp"), ("news", ".html"), ("static", ".js")]
# One request in this many was held up on its way, by up to ten minutes.
LATE_ONE_IN = 500


def site_name(number: int) -> str:
    return f"www.site-{number * 7919 % 100_003}.example"


def change(number: int) -> str:
    """The busiest sites change their plans, one after another."""
    return f"UPDATE sites SET plan = '{PLANS[(number + 1) % 3]}' WHERE site = '{site_name(number)}'"


def sites() -> pa.Table:
    numbers = range(SITES)
    return pa.table(
        {
            "site": [site_name(number) for number in numbers],
            "customer": [f"Customer {number % 800}" for number in numbers],
            "plan": [PLANS[number % len(PLANS)] for number in numbers],
        }
    )


class Choice:
    """Values with their weights, which by default follow Zipf's law."""

    def __init__(self, values: pa.Array, weights: list[float] | None = None) -> None:
        shares = np.array(weights) if weights else 1 / np.arange(1, len(values) + 1)
        self.values, self.bounds = values, np.cumsum(shares)[:-1] / shares.sum()

    def draw(self, uniform: NDArray[np.float64]) -> pa.Array:
        return self.values.take(np.searchsorted(self.bounds, uniform))


class Generator:
    def __init__(self, seed: int) -> None:
        self.seed = seed
        paths = [f"/{name}/item-{n}{ending}" for n in range(2000) for name, ending in SECTIONS]
        visitors = np.random.default_rng(seed).integers(1 << 63, size=500_000)
        agents = [f"Examplebot/{n}" if n % 9 == 8 else f"Browser/{n}.0 (Linux)" for n in range(120)]
        countries = [first + second for first in "ABCDEFGHIJ" for second in "KLMNOPQRSTUVWXYZ"]
        referrers = [None, None, None, *(f"https://ref-{n}.example/" for n in range(300))]
        self.choices = {
            "site": Choice(sites()["site"].combine_chunks()),
            "path": Choice(pa.array(paths)),
            "visitor": Choice(pa.array([f"{visitor:016x}" for visitor in visitors])),
            "country": Choice(pa.array(countries)),
            "agent": Choice(pa.array(agents)),
            "method": Choice(pa.array(list(METHODS)), list(METHODS.values())),
            "referrer": Choice(pa.array(referrers)),
            "status": Choice(pa.array(list(STATUSES), pa.int32()), list(STATUSES.values())),
        }

    def write(self, edge: int, number: int, rows: int, from_s: float, to_s: float) -> pa.Table:
        """One edge's requests between two Unix times."""
        random = np.random.default_rng([self.seed, edge, number])
        times = np.sort(random.uniform(from_s, to_s, rows))
        times -= (random.integers(LATE_ONE_IN, size=rows) == 0) * random.uniform(0, 600, rows)
        return pa.table(
            {
                "served_at": pa.array((times * 1e6).astype(np.int64), pa.timestamp("us", "UTC")),
                "edge": pa.repeat(edge_name(edge), rows),
                **{name: choice.draw(random.random(rows)) for name, choice in self.choices.items()},
                "bytes": random.lognormal(9, 1.8, rows).astype(np.int64),
                "millis": random.lognormal(3.5, 1, rows),
                "is_cached": random.random(rows) < 0.7,
            }
        )


if __name__ == "__main__":
    stream.main(
        Workload(
            command="second-workload",
            description=__doc__,
            sql=Path(__file__).with_suffix(".sql"),
            rate=500_000,
            stream="requests",
            rows=Generator,
            dimension="sites",
            dimension_rows=sites,
            change=change,
        )
    )
