"""Halvard's views as a cascade of ClickHouse materialized views, made by hand.

A view counts as kept if every insert updates stored rows that have the view's own keys, so that a
read only merges parts, finishes the aggregates and applies HAVING. Views with the same keys share
a table, and coarse tables are fed from fine ones. Joins are look-ups in flat dictionaries at insert
time, which is right only while the keyed tables do not change.

`journal/clickhouse.md` has the other cascades that were tried.
"""

import re
from collections.abc import Iterator
from dataclasses import dataclass, field

MINUTE, QUARTER, HOUR, DAY = GRAINS = (60, 900, 3600, 86400)
WIDTHS = {"minute": MINUTE, "quarter": QUARTER, "hour": HOUR, "day": DAY}

NOT_KEPT = {
    "rows must leave as now() advances": (
        "recent_load recent_district_voltage recent_faults silent_substations"
    ),
    "their tables are updated and deleted from": (
        "work_by_state district_backlog dearest_open_work district_capacity"
    ),
    "they need another view's merged rows, not its inserts": (
        "busiest_substations substation_load_now district_load_now district_headroom "
        "phase_imbalance worst_imbalance grid_ramp grid_running_total district_peak_ranks "
        "district_share unattended_faults"
    ),
}

SIGN = "0x8000000000000000"
HERTZ = "assumeNotNull(frequency_hz)"
HAS_HERTZ = "isNotNull(frequency_hz)"


def latest(value: str, where: str) -> tuple[str, str, str]:
    """The greatest (ts, value) as one integer, which is much cheaper than a tuple."""
    bits = f"reinterpretAsUInt64({value})"
    ordered = f"bitXor({bits}, if({value} < 0, 0xFFFFFFFFFFFFFFFF, {SIGN}))"
    pair = f"bitOr(bitShiftLeft(toUInt128(reinterpretAsUInt64(ts)), 64), {ordered})"
    return "max", "UInt128", f"maxIf({pair}, {where})"


def unpack(pair: str) -> str:
    """The two columns that `latest` packed."""
    ordered = f"toUInt64({pair})"
    value = f"bitXor({ordered}, if({ordered} < {SIGN}, 0xFFFFFFFFFFFFFFFF, {SIGN}))"
    micros = f"toInt64(bitShiftRight({pair}, 64))"
    return f"fromUnixTimestamp64Micro({micros}), reinterpretAsFloat64({value})"


def count(where: str) -> tuple[str, str, str]:
    return "sum", "UInt64", f"countIf({where})"


def total(value: str, where: str = "") -> tuple[str, str, str]:
    return "sum", "Float64", f"sumIf({value}, {where})" if where else f"sum({value})"


def extreme(function: str, value: str, where: str = "") -> tuple[str, str, str]:
    """`minIf` over no rows gives 0, which would win the next `min`."""
    neutral = "inf" if function == "min" else "-inf"
    value = f"if({where}, {value}, {neutral})" if where else value
    return function, "Float64", f"{function}({value})"


# Each measure's function for merging, its type, and its aggregate over readings.
MEASURES = {
    "n": ("sum", "UInt64", "count()"),
    "kw": total("power_kw"),
    "kw_max": extreme("max", "power_kw"),
    "v": total("voltage"),
    "v_min": extreme("min", "voltage"),
    "good_n": count("quality = 0"),
    "good_v": total("voltage", "quality = 0"),
    "good_vv": total("voltage * voltage", "quality = 0"),
    "good_kw": total("power_kw", "quality = 0"),
    "good_va": total("voltage * current_a", "quality = 0"),
    "good_min": extreme("min", "voltage", "quality = 0"),
    "good_max": extreme("max", "voltage", "quality = 0"),
    "sag_n": count("voltage < 220"),
    "swell_n": count("voltage > 240 AND quality <= 1"),
    "swell_max": extreme("max", "voltage", "quality <= 1"),
    "loss_aa": total("current_a * current_a", "quality != 3"),
    "loss_max": extreme("max", "current_a", "quality != 3"),
    "hz_n": count(HAS_HERTZ),
    "hz": total(HERTZ, HAS_HERTZ),
    "hz_worst": extreme("max", f"abs({HERTZ} - 50)", HAS_HERTZ),
    "guess_kw": total("power_kw", "quality = 1"),
    "heavy_n": count("power_kw > 20"),
    "heavy_a": total("current_a", "power_kw > 20"),
    "export_n": count("power_kw < 0"),
    "export_kw": total("power_kw", "power_kw < 0"),
    "ts_max": ("max", "Int64", "max(reinterpretAsInt64(ts))"),
    "last_hz": latest(HERTZ, HAS_HERTZ),
    "last_kw": latest("power_kw", "quality != 3"),
    "last_v": latest("voltage", "quality = 0"),
}

# What each kind of view shows, and which of its groups exist.
SHOWN = {
    "load": ("n, kw, kw_max", "1"),
    "voltage": ("good_v / good_n, good_min, good_max", "good_n > 0"),
    "sags": ("sag_n, v_min", "sag_n > 0"),
    "swells": ("swell_n, swell_max", "swell_n > 0"),
    "losses": ("loss_aa * 0.00012, loss_max", "loss_max > -inf"),
    "frequency": ("hz_n, hz / nullIf(hz_n, 0), nullIf(hz_worst, -inf)", "1"),
    "trust": ("n, good_n, guess_kw", "1"),
    "heavy": ("heavy_n, heavy_a / heavy_n", "heavy_n > 0"),
    "export": ("export_n, -export_kw", "export_n > 0"),
    "spread": (
        "if(good_min = good_max, 0, sqrt(good_vv / good_n - pow(good_v / good_n, 2))), "
        "good_kw / nullIf(good_va / 1000, 0)",
        "good_n > 0",
    ),
}

# Each key's type, and how to make it where the source does not have it. Narrow keys hash faster.
KEYS = {
    "substation": ("UInt16", "toUInt16(substation_id)"),
    "slot": ("UInt8", "toUInt8(feeder)"),
    "line": ("UInt8", "toUInt8(phase)"),
    "band": ("Int16", "toInt16(floor(current_a / 25))"),
    "district": ("UInt16", "dictGet('substations', 'district_id', {substation})"),
    "kind": ("UInt8", "dictGet('substations', 'kind_id', {substation})"),
    "large": ("UInt8", "dictGet('substations', 'capacity_kw', {substation}) >= 1000"),
    "area": ("String", "dictGet('districts', 'area', {district})"),
}
KINDS = "['urban', 'rural', 'industrial', 'solar']"
KIND = f"{KINDS}[kind]"
RURAL, INDUSTRIAL, SOLAR = 2, 3, 4
NAME = "dictGet('districts', 'name', district)"
CAPACITY = "dictGet('substations', 'capacity_kw', {substation})"

# Merges take many parts at once, so that rows move seldom.
STORAGE = (
    "fsync_after_insert = 1, fsync_part_directory = 1, min_parts_to_merge_at_once = 10, "
    "auto_statistics_types = '', ratio_of_defaults_for_sparse_serialization = 1, "
    "enable_adaptive_codec_selection = 0"
)
# A part of a view is one file, and is not compressed.
SUMMARY = f"{STORAGE}, min_bytes_for_wide_part = '10G', default_compression_codec = 'NONE'"


def measures_in(sql: str) -> list[str]:
    return [word for word in re.findall(r"\w+", sql) if word in MEASURES]


@dataclass
class Table:
    """Groups of the source's rows. Without a source, those are the readings in `raw`."""

    name: str
    source: "Table | None"
    widths: tuple[int, ...]
    keys: list[str]
    where: str = "1"
    raw: str = "readings"
    is_stored: bool = False
    measures: list[str] = field(default_factory=list)
    # Columns that nothing is derived from: a name, a type and an aggregate.
    extras: list[tuple[str, str, str]] = field(default_factory=list)

    def need(self, sql: str) -> None:
        self.measures += {name: 0 for name in measures_in(sql) if name not in self.measures}
        if self.source:
            self.source.need(sql)

    def expand(self, sql: str) -> str:
        """Replaces each {key} with its value for a row of the source."""

        def value(key: re.Match[str]) -> str:
            is_given = self.source and key[1] in self.source.keys
            return key[1] if is_given else f"({self.expand(KEYS[key[1]][1])})"

        return re.sub(r"\{(\w+)\}", value, sql)

    def key_columns(self) -> list[tuple[str, str, str]]:
        columns = [(key, KEYS[key][0], self.expand(f"{{{key}}}")) for key in self.keys]
        if not self.widths:
            return columns
        width = "width" if len(self.widths) > 1 else str(self.widths[0])
        if self.source:
            bucket = f"toUInt32(intDiv(bucket, {width}) * {width})"
        else:
            bucket = f"toUInt32(intDiv(reinterpretAsUInt64(ts), {width} * 1000000) * {width})"
        grain = [("width", "UInt32", "width")] if len(self.widths) > 1 else []
        return [*grain, ("bucket", "UInt32", bucket), *columns]

    def create(self) -> Iterator[str]:
        keys = self.key_columns()
        columns = keys + self.extras
        for name in self.measures:
            merge, kind, of_readings = MEASURES[name]
            kind = f"SimpleAggregateFunction({merge}, {kind})" if self.is_stored else kind
            columns.append((name, kind, f"{merge}({name})" if self.source else of_readings))
        order = ", ".join(name for name, _, _ in keys)
        engine = f"AggregatingMergeTree ORDER BY ({order}) SETTINGS {SUMMARY}"
        yield (
            f"CREATE TABLE {self.name} ({', '.join(f'{n} {kind}' for n, kind, _ in columns)}) "
            f"ENGINE = {engine if self.is_stored else 'Null'}"
        )
        grains = f" ARRAY JOIN {list(self.widths)} AS width" if len(self.widths) > 1 else ""
        selected = (sql if sql == name else f"{sql} AS {name}" for name, _, sql in columns)
        yield (
            f"CREATE MATERIALIZED VIEW to_{self.name} TO {self.name} AS "
            f"SELECT {', '.join(selected)} "
            f"FROM {self.source.name if self.source else self.raw}{grains} "
            f"WHERE {self.expand(self.where)} GROUP BY {', '.join(sql for _, _, sql in keys)}"
        )


class Cascade:
    """The statements that create the cascade, and the query that reads each kept view."""

    def __init__(self, halvard_views: list[str]) -> None:
        self.tables: list[Table] = []
        self.events: list[str] = []
        self.reads: dict[str, str] = {}
        # Only these, `rare` and the table of readings see every row.
        self.lines = self.table("lines", None, [HOUR], "substation line")
        self.slots = self.table("slots", None, [MINUTE], "slot band kind line")
        finest = self.table("feeders_60", None, [MINUTE], "substation slot")

        self.feeders = self.table("feeders_900", finest, [QUARTER], "substation slot")
        self.minutes = self.table("substations_60", finest, [MINUTE], "substation")
        self.quarters = self.table("substations_900", self.minutes, [QUARTER], "substation")
        self.hours = self.table("substations_3600", self.quarters, [HOUR], "substation")
        self.days = self.table("substations_86400", self.hours, [DAY], "substation")
        self.classes = self.table("classes", self.minutes, [MINUTE], "district kind large")
        self.add_families(halvard_views)
        self.add_distinct_counts()
        self.add_latest()
        self.add_alarms()
        self.add_events()

    def table(
        self,
        name: str,
        source: Table | None,
        widths: list[int] | tuple[int, ...],
        keys: str,
        where: str = "1",
    ) -> Table:
        table = Table(name, source, tuple(widths), keys.split(), where)
        if source:
            source.need(where)
        self.tables.append(table)
        return table

    def of_rare(self, name: str, widths: list[int], keys: str, where: str) -> Table:
        table = self.table(name, None, widths, keys, where)
        table.raw = "rare"
        return table

    def read(self, view: str, table: Table, shown: str, having: str = "1", width: int = 0) -> None:
        table.is_stored = True
        table.need(f"{shown} {having}")
        bucket = "toDateTime64(bucket, 6, 'UTC'), " if table.widths else ""
        grain = f"width = {width} AND " if len(table.widths) > 1 else ""
        self.reads[view] = f"SELECT {bucket}{shown} FROM {table.name} FINAL WHERE {grain}{having}"

    def add_families(self, halvard_views: list[str]) -> None:
        """The 100 views named FAMILY_KIND_by_GRAIN. A small family's grains share a table."""
        kinds = self.table("kinds", self.slots, [MINUTE], "kind line")
        classes = self.classes
        feeder_hours = self.table("feeders_3600", self.feeders, [HOUR], "substation slot")
        feeder_days = self.table(
            "feeders_86400", feeder_hours, [DAY], "substation slot", "sag_n > 0"
        )

        def small(name: str, source: Table, keys: str, where: str = "1") -> list[Table]:
            return [self.table(name, source, GRAINS, keys, where)]

        def by_district(name: str, where: str = "1") -> list[Table]:
            return [self.table(f"{name}_{g}", classes, [g], "district", where) for g in GRAINS]

        families = {
            "grid": ("", small("grid", kinds, "")),
            "phase": ("line, ", small("phases", kinds, "line")),
            "kind": (f"{KIND}, line, ", small("kind_phases", kinds, "kind line")),
            "feeder_slot": ("slot, ", small("feeder_slots", self.slots, "slot")),
            "band": ("band, ", small("bands", self.slots, "band")),
            "area": ("area, ", small("areas", classes, "area")),
            "large": ("area, ", small("large_areas", classes, "area", "large")),
            "district": ("district, ", by_district("districts")),
            "rural": (f"{NAME}, ", by_district("rural", f"kind = {RURAL}")),
            "substation": ("substation, ", [self.minutes, self.quarters, self.hours, self.days]),
            "feeder": ("substation, slot, ", [self.feeders, feeder_hours, feeder_days]),
        }
        for view in halvard_views:
            if parts := re.fullmatch(rf"(\w+)_({'|'.join(SHOWN)})_by_(\w+)", view):
                (keys, tables), (shown, having) = families[parts[1]], SHOWN[parts[2]]
                width = WIDTHS[parts[3]]
                table = next(table for table in tables if width in table.widths)
                self.read(view, table, keys + shown, having, width)

    def add_distinct_counts(self) -> None:
        def distinct(view: str, table: Table, keys: str = "", member: str = "{substation}") -> None:
            state = f"groupBitmapState(toUInt32({table.expand(member)}))"
            table.extras.append(("members", "AggregateFunction(groupBitmap, UInt32)", state))
            self.read(view, table, f"{keys}bitmapCardinality(members)")

        table, rare = self.table, self.of_rare
        distinct("reporting_substations", table("reporting", self.minutes, [MINUTE], ""))
        sagging = rare("sagging", [QUARTER], "line", "voltage < 216")
        distinct("sagging_substations", sagging, "line, ")
        distinct("faulty_substations", rare("faulty", [HOUR], "", "quality = 3"))
        distinct("exporting_substations", table("exporting", self.days, [DAY], "", "export_n > 0"))
        reporting = table("district_reporting", self.quarters, [QUARTER], "district")
        distinct("district_reporting_substations", reporting, "district, ")
        overloaded = table("overloaded", self.quarters, [HOUR], "kind", f"kw_max > {CAPACITY} / 12")
        distinct("kind_overloaded_substations", overloaded, f"{KIND}, ")
        estimating = rare("estimating", [HOUR], "area", "quality = 1")
        distinct("area_estimating_substations", estimating, "area, ")
        live = table("live", self.feeders, [HOUR], "")
        distinct("live_feeders", live, member="substation * 4 + slot")

    def add_latest(self) -> None:
        ever = self.table("last_seen", self.minutes, [], "substation")
        self.read("substation_last_seen", ever, "substation, n, fromUnixTimestamp64Micro(ts_max)")
        self.read(
            "substation_latest_frequency", ever, f"substation, {unpack('last_hz')}", "last_hz > 0"
        )
        loads = self.table("last_loads", self.feeders, [], "substation slot")
        self.read(
            "feeder_latest_load", loads, f"substation, slot, {unpack('last_kw')}", "last_kw > 0"
        )
        voltages = self.table("last_voltages", self.lines, [], "substation line")
        self.read(
            "phase_latest_voltage", voltages, f"substation, line, {unpack('last_v')}", "last_v > 0"
        )
        micros = "reinterpretAsInt64(ts)"
        for view, where, types, order, shown in [
            (
                "substation_last_faults",
                "quality = 3",
                "Int64, Float64",
                f"-{micros}, -current_a",
                "fromUnixTimestamp64Micro(-(arrayJoin(best) AS one).1), -one.2",
            ),
            (
                "substation_deepest_sags",
                "voltage < 216",
                "Float64, Int64",
                f"voltage, {micros}",
                "fromUnixTimestamp64Micro((arrayJoin(best) AS one).2), one.1",
            ),
        ]:
            table = self.of_rare(view, [], "substation", where)
            kind = f"AggregateFunction(groupArraySorted(3), Tuple({types}))"
            table.extras.append(("top", kind, f"groupArraySortedState(3)(({order}))"))
            self.read(
                view, table, f"substation, {shown}".replace("best", "finalizeAggregation(top)")
            )

    def add_alarms(self) -> None:
        quarters, capacity = self.quarters, CAPACITY.format(substation="substation")
        self.read("alarm_low_voltage", quarters, "substation, good_min", "good_min < 210")
        self.read("alarm_high_voltage", quarters, "substation, good_max", "good_max > 250")
        self.read("low", quarters, "substation, 'low', good_min", "good_min < 210")
        self.read("high", quarters, "substation, 'high', good_max", "good_max > 250")
        self.reads["voltage_alarms"] = f"{self.reads.pop('low')} UNION ALL {self.reads.pop('high')}"
        self.read("alarm_off_frequency", self.minutes, "substation, hz_worst", "hz_worst > 0.08")
        self.read(
            "alarm_overloads",
            quarters,
            f"substation, {capacity}, kw_max",
            f"kw_max > {capacity} / 6",
        )
        for view, width, keys, where, least in [
            ("alarm_faulty_meters", HOUR, "substation", "quality = 3", 20),
            ("alarm_hot_feeders", HOUR, "substation slot", "current_a > 190", 5),
            ("alarm_district_sags", MINUTE, "district", "voltage < 216", 20),
            ("alarm_area_suspect", MINUTE, "area", "quality >= 2", 100),
        ]:
            table = self.of_rare(view, [width], keys, where)
            self.read(view, table, ", ".join([*keys.split(), "n"]), f"n >= {least}")
        solar = self.table("solar", self.classes, [QUARTER], "district", f"kind = {SOLAR}")
        self.read("alarm_district_backfeed", solar, f"{NAME}, kw", "kw < 0")
        drift = self.table("drift", self.lines, [HOUR], "district line")
        having = "v / n NOT BETWEEN 229.9 AND 230.1"
        self.read("alarm_phase_drift", drift, "district, line, v / n", having)

    def add_events(self) -> None:
        """The six views of rare rows share a table, ordered by the view."""
        rows = self.of_rare("events", [], "", "1")
        self.tables.remove(rows)
        district, area = rows.expand("{district}"), rows.expand("{area}")
        events = {
            "event_deep_sags": ("voltage < 210", "voltage"),
            "event_spikes": ("voltage > 250", "voltage"),
            "event_surges": ("current_a > 280", "current_a"),
            "event_excursions": ("abs(frequency_hz - 50) > 0.08", "frequency_hz"),
            "event_industrial_faults": (
                f"quality = 3 AND current_a > 150 AND {{kind}} = {INDUSTRIAL}",
                "district",
            ),
            "event_area_overloads": (
                f"power_kw > 50 AND power_kw > {CAPACITY} / 5",
                "area, power_kw",
            ),
        }
        tests = [rows.expand(f"ifNull({where}, 0)") for where, _ in events.values()]
        self.events.append(
            "CREATE MATERIALIZED VIEW events ENGINE = MergeTree ORDER BY (event, ts) "
            f"SETTINGS {SUMMARY} AS SELECT *, {district} AS district, {area} AS area, "
            f"arrayJoin(arrayFilter((_, is) -> is, range({len(tests)}), [{', '.join(tests)}])) "
            f"AS event FROM (SELECT * FROM rare WHERE {' OR '.join(tests)})"
        )
        for event, (view, (_, shown)) in enumerate(events.items()):
            self.reads[view] = (
                f"SELECT ts, substation_id, feeder, {shown} FROM events WHERE event = {event}"
            )

    def create(self) -> Iterator[str]:
        yield "CREATE TABLE rare AS readings ENGINE = Null"
        yield (
            "CREATE MATERIALIZED VIEW to_rare TO rare AS SELECT * FROM readings "
            "WHERE quality > 0 OR voltage < 216 OR voltage > 250 OR current_a > 190 "
            f"OR power_kw > 50 OR ({HAS_HERTZ} AND abs({HERTZ} - 50) > 0.08)"
        )
        for table in self.tables:
            yield from table.create()
        yield from self.events
