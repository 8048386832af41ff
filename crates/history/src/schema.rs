//! The tables, the writes and the queries of a run, and their SQL.
//!
//! A write's rows are a function of its id, so the record holds only how many there were.

use serde::{Deserialize, Serialize};

use crate::record::{Answer, Failure};
use crate::samples::{self, Correction, SPAN};

pub const STREAMS: [&str; 3] = ["history_events", "history_notes", "history_bulk"];
pub const EVENTS: usize = 0;
pub const NOTES: usize = 1;
pub const BULK: usize = 2;
const SAMPLES: &str = "history_samples";
/// The table that roles get and lose their rights to, and a role that always has them.
pub const GUARDED: &str = "history_guarded";
pub const GUESTS: &str = "history_guests";

pub const KEYS: i64 = 32;
pub const GROUPS: i64 = 5;
pub const ACCOUNTS: i64 = 12;
/// Of counters and tickets, the odd ones are rows of a stream.
pub const COUNTERS: i64 = 4;
pub const REGISTERS: i64 = 3;
pub const TICKETS: i64 = 60;
pub const TOP: usize = 5;
pub const RARE: i64 = 16;
/// The rows of a table that is created in a block.
pub const DRAFTED_ROWS: i64 = 100;

/// The view that is replaced, and a view of it.
pub const CHANGING: [&str; 2] = ["history_changing", "history_changing_copy"];
/// Starts the extra row in which the changing view gives its version and shape.
const MARK: i64 = -7;

/// Stands for NULL in a row.
pub const NULL: i64 = i64::MIN;

/// Every query has three integer columns, so that any of them can share a statement.
pub type Row = [i64; 3];

/// A 64-bit mixing function, for generated values and digests.
pub fn mix(value: u64) -> u64 {
    let value = (value ^ (value >> 32)).wrapping_add(1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    let value = (value ^ (value >> 29)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    value ^ (value >> 32)
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Write {
    pub id: u64,
    pub name: Option<String>,
    /// How many rows go to each stream.
    pub rows: [u32; 3],
    pub change: Option<Change>,
}

/// What a write does to a table whose rows can change.
///
/// The last three are statements by themselves, which the gateway retries, and are judged by their
/// times. The others share a transaction with a row of the notes, which shows their epoch.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Change {
    Transfer { from: i64, to: i64, amount: i64 },
    Assign { key: i64, group: i64 },
    Unassign { key: i64 },
    Sample { rows: u32 },
    Correct(Correction),
    Jot,
    Increment { counter: i64 },
    Store { register: i64 },
    Claim { ticket: i64 },
}

impl Change {
    pub fn is_witnessed(self) -> bool {
        !matches!(self, Self::Increment { .. } | Self::Store { .. } | Self::Claim { .. })
    }

    /// Whether it only adds to a stream, and so meets no conflict and waits for no epoch.
    pub fn is_append(self) -> bool {
        matches!(self, Self::Sample { .. } | Self::Jot)
    }
}

impl Write {
    /// The ordinal, key and value of each of its rows in a stream.
    pub fn rows_of(&self, stream: usize) -> impl Iterator<Item = Row> + use<> {
        let seed = mix(self.id * 4 + stream as u64);
        (0..i64::from(self.rows[stream])).map(move |n| {
            let hash = mix(seed ^ n as u64);
            [n, (hash % KEYS as u64) as i64, (hash >> 34) as i64]
        })
    }

    pub fn has_rows(&self) -> bool {
        self.rows != [0; 3]
    }

    /// Its stream, if it does nothing but append to one.
    pub fn only_stream(&self) -> Option<usize> {
        let mut streams = (0..STREAMS.len()).filter(|&stream| self.rows[stream] > 0);
        streams.next().filter(|_| streams.next().is_none() && self.change.is_none())
    }

    pub fn insert_sql(&self, stream: usize) -> String {
        let rows = self.rows_of(stream).map(|[n, k, v]| format!("({},{n},{k},{v})", self.id));
        format!("INSERT INTO {} VALUES {}", STREAMS[stream], rows.collect::<Vec<_>>().join(","))
    }

    pub fn change_sql(&self) -> Option<String> {
        Some(match self.change? {
            Change::Transfer { from, to, amount } => format!(
                "UPDATE history_accounts SET hits = hits + 1, balance = balance + \
                 CASE WHEN id = {to} THEN {amount} ELSE -{amount} END WHERE id IN ({from}, {to})"
            ),
            Change::Assign { key, group } => {
                format!("INSERT INTO history_groups VALUES ({key}, {group})")
            }
            Change::Unassign { key } => format!("DELETE FROM history_groups WHERE k = {key}"),
            Change::Sample { rows } => samples::insert_sql(self.id, rows),
            Change::Correct(correction) => correction.sql(self.id),
            Change::Jot => format!("INSERT INTO history_jottings VALUES ({})", self.id),
            Change::Increment { counter } => {
                format!(
                    "UPDATE history_counters_{} SET n = n + 1 WHERE id = {counter}",
                    counter % 2
                )
            }
            Change::Store { register } => {
                format!("INSERT INTO history_registers VALUES ({register}, {})", self.id)
            }
            Change::Claim { ticket } => {
                format!("DELETE FROM history_tickets_{} WHERE id = {ticket}", ticket % 2)
            }
        })
    }
}

/// A query, which is run both by itself and as a view.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Shape {
    ByKey,
    BulkByKey,
    Extremes,
    ByGroup,
    ByWrite,
    Busiest,
    Top,
    Rare,
    Accounts,
    Ledger,
    Counters,
    Registers,
    Tickets,
    SampleTotals,
    SampleExtremes,
    SampleRange,
    SampleGroups,
    SampleTop,
    SampleRare,
    Jottings,
    /// A lookup by `shard_by` key, with the rows' hidden columns.
    SampleKey(i64),
    BulkKey(i64),
    /// A join of two streams.
    Paired,
    /// A join whose sides grow too large to be broadcast.
    Shuffled,
    /// Whatever the changing view is, until its answer tells.
    Changing,
    EventRows,
    BulkRows,
    Places,
    /// A view of `now()`.
    Clock,
    /// A view that divides by zero in some epochs.
    Fragile,
}

impl Shape {
    /// Those that any statement may read, from their views or not.
    pub const VIEWED: [Self; 20] = [
        Self::ByKey,
        Self::BulkByKey,
        Self::Extremes,
        Self::ByGroup,
        Self::ByWrite,
        Self::Busiest,
        Self::Top,
        Self::Rare,
        Self::Accounts,
        Self::Ledger,
        Self::Counters,
        Self::Registers,
        Self::Tickets,
        Self::SampleTotals,
        Self::SampleExtremes,
        Self::SampleRange,
        Self::SampleGroups,
        Self::SampleTop,
        Self::SampleRare,
        Self::Jottings,
    ];
    /// Those that have no view.
    pub const SCANS: [Self; 6] = [
        Self::EventRows,
        Self::BulkRows,
        Self::Places,
        Self::Paired,
        Self::SampleKey(0),
        Self::BulkKey(1),
    ];

    pub fn sql(self) -> String {
        let by_key = |stream| format!("SELECT k a, count(*) b, sum(v) c FROM {stream} GROUP BY k");
        let rows = |stream| format!("SELECT w a, n b, v c FROM {stream}");
        let extremes = |stream| format!("SELECT k a, min(v) b, max(v) c FROM {stream} GROUP BY k");
        let top = |stream| format!("{} ORDER BY v DESC, w DESC, n DESC LIMIT {TOP}", rows(stream));
        let rare = |stream| format!("{} WHERE v % {RARE} = 0", rows(stream));
        match self {
            Self::ByKey => by_key(STREAMS[EVENTS]),
            Self::BulkByKey => by_key(STREAMS[BULK]),
            Self::Extremes => extremes(STREAMS[NOTES]),
            Self::ByGroup => "SELECT g.grp a, count(*) b, sum(e.v) c FROM history_events e \
                              JOIN history_groups g ON g.k = e.k GROUP BY g.grp"
                .into(),
            Self::ByWrite => "SELECT w a, count(*) b, sum(v) c FROM (SELECT w, v FROM \
                              history_events UNION ALL SELECT w, v FROM history_notes) u GROUP BY w"
                .into(),
            Self::Busiest => {
                format!("SELECT count(*) a, max(b) b, min(c) c FROM {}", Self::ByKey.view())
            }
            Self::Top => top(STREAMS[EVENTS]),
            Self::Rare => rare(STREAMS[EVENTS]),
            Self::Accounts => "SELECT id a, balance b, hits c FROM history_accounts".into(),
            Self::Ledger => {
                "SELECT sum(balance) a, sum(hits) b, min(balance) c FROM history_accounts".into()
            }
            Self::Counters => "SELECT id a, n b, 0 c FROM history_counters_0 \
                               UNION ALL SELECT id, n, 0 FROM history_counters_1"
                .into(),
            Self::Registers => "SELECT id a, w b, 0 c FROM history_registers".into(),
            Self::Tickets => "SELECT id a, 0 b, 0 c FROM history_tickets_0 \
                              UNION ALL SELECT id, 0, 0 FROM history_tickets_1"
                .into(),
            Self::SampleTotals => by_key(SAMPLES),
            Self::SampleExtremes => extremes(SAMPLES),
            Self::SampleRange => format!("SELECT count(*) a, min(v) b, max(v) c FROM {SAMPLES}"),
            Self::SampleGroups => format!(
                "SELECT g.grp a, min(s.v) b, max(s.v) c FROM {SAMPLES} s \
                 JOIN history_groups g ON g.k = s.k GROUP BY g.grp"
            ),
            Self::SampleTop => top(SAMPLES),
            Self::SampleRare => rare(SAMPLES),
            Self::Jottings => "SELECT count(*) a, min(w) b, max(w) c FROM history_jottings".into(),
            Self::SampleKey(key) => format!(
                "SELECT w * {SPAN} + n a, v b, _region * {SPAN} + _position c FROM {SAMPLES} \
                 WHERE k = {key}"
            ),
            Self::BulkKey(key) => {
                format!("SELECT count(*) a, sum(v) b, max(v) c FROM history_bulk WHERE k = {key}")
            }
            Self::Paired => "SELECT e.w a, e.v b, o.v c FROM history_events e \
                             JOIN history_notes o ON o.w = e.w AND o.n = e.n"
                .into(),
            Self::Shuffled => "SELECT y.k a, count(*) b, sum(x.v) c FROM history_bulk x \
                               JOIN history_bulk y ON y.w = x.w AND y.n = x.n GROUP BY y.k"
                .into(),
            Self::Changing => format!("SELECT a, b, c FROM {}", CHANGING[0]),
            Self::Clock => "SELECT (extract(epoch FROM now()) * 1000000)::bigint a, id b, hits c \
                            FROM history_accounts"
                .into(),
            Self::Fragile => {
                "SELECT id a, 6 / (hits % 3) b, hits c FROM history_accounts WHERE id = 0".into()
            }
            Self::EventRows => rows(STREAMS[EVENTS]),
            Self::BulkRows => format!("{} WHERE k = 0", rows(STREAMS[BULK])),
            Self::Places => {
                "SELECT w a, _region b, _position c FROM history_notes WHERE n = 0".into()
            }
        }
    }

    /// The name of its view that lasts the whole run.
    pub fn view(self) -> String {
        format!("history_view_{self:?}").to_lowercase()
    }
}

/// A shape, read from a view or else computed by the statement.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Source {
    pub shape: Shape,
    pub view: Option<String>,
}

impl Source {
    pub fn query(shape: Shape) -> Self {
        Self { shape, view: None }
    }

    pub fn view(shape: Shape) -> Self {
        Self { shape, view: Some(shape.view()) }
    }

    pub fn changing(view: &str) -> Self {
        Self { shape: Shape::Changing, view: Some(view.to_owned()) }
    }

    /// Makes an answer of its rows. The changing view becomes the shape that it says it has.
    pub fn resolve(&self, rows: Vec<Row>) -> Result<(Self, Answer), Failure> {
        if self.shape != Shape::Changing {
            return Ok((self.clone(), rows.into_iter().collect()));
        }
        let (marks, rows): (Vec<_>, Vec<_>) = rows.into_iter().partition(|row| row[0] == MARK);
        match marks[..] {
            [[_, version, index]] if (index as usize) < Shape::VIEWED.len() => Ok((
                Self { shape: Shape::VIEWED[index as usize], ..self.clone() },
                Answer { version: Some(version as u64), ..rows.into_iter().collect() },
            )),
            _ => Err(Failure::Malformed(format!("the changing view is marked {marks:?}"))),
        }
    }
}

/// Makes the changing view the shape with this index among [`Shape::VIEWED`].
pub fn replace_sql(version: u64, index: usize) -> String {
    format!(
        "CREATE OR REPLACE MATERIALIZED VIEW {} AS SELECT a::bigint a, b::bigint b, c::bigint c \
         FROM ({}) s UNION ALL SELECT {MARK}, {version}, {index} FROM history_accounts WHERE id = 0",
        CHANGING[0],
        Shape::VIEWED[index].sql()
    )
}

/// One statement whose rows start with the index of their source, or with -1 before the epoch.
pub fn read_sql(sources: &[Source]) -> String {
    let mut sql = "SELECT -1, current_epoch(), 0::bigint, 0::bigint".to_owned();
    for (index, Source { shape, view }) in sources.iter().enumerate() {
        let from = view.clone().unwrap_or_else(|| format!("({})", shape.sql()));
        sql += &format!(" UNION ALL SELECT {index}, a::bigint, b::bigint, c::bigint FROM {from} s");
    }
    sql
}

/// Where every write's rows stand, in the order of the fields of `Placed`, and -1 before the epoch.
pub fn census_sql() -> String {
    let mut sql = "SELECT -1, current_epoch(), 0, 0, 0, 0".to_owned();
    for (index, stream) in STREAMS.iter().enumerate() {
        sql += &format!(
            " UNION ALL SELECT {index}, w, _region, _position, count(*), sum(v) FROM {stream} \
             GROUP BY w, _region, _position"
        );
    }
    sql
}

/// Replaces whatever an earlier run left. It can be repeated from the start.
pub fn setup_sql() -> Vec<String> {
    let stream = "(w bigint NOT NULL, n int NOT NULL, k int NOT NULL, v int NOT NULL)";
    let sharded = format!("{stream} WITH (shard_by = 'k')");
    // Each table has a row for every `step`th id of a range, with the rest of its values.
    let tables = [
        (STREAMS[EVENTS], stream, 0..0, 1, ""),
        (STREAMS[NOTES], stream, 0..0, 1, ""),
        (STREAMS[BULK], &sharded, 0..0, 1, ""),
        (SAMPLES, &sharded, 0..0, 1, ""),
        ("history_jottings", "(w bigint)", 0..0, 1, ""),
        (GUARDED, "(w bigint)", 0..0, 1, ""),
        ("history_groups", "(k int PRIMARY KEY, grp int)", 0..0, 1, ""),
        (
            "history_accounts",
            "(id int PRIMARY KEY, balance int, hits int)",
            0..ACCOUNTS,
            1,
            ", 0, 0",
        ),
        ("history_counters_0", "(id int PRIMARY KEY, n int)", 0..COUNTERS, 2, ", 0"),
        ("history_counters_1", "(id int, n int) WITH (shard_by = 'id')", 1..COUNTERS, 2, ", 0"),
        ("history_registers", "(id int PRIMARY KEY, w bigint)", 0..REGISTERS, 1, ", 0"),
        ("history_tickets_0", "(id int PRIMARY KEY)", 0..TICKETS, 2, ""),
        ("history_tickets_1", "(id int)", 1..TICKETS, 2, ""),
    ];
    let mut sql = vec!["ALTER SYSTEM SET compaction_delay = '1s'".to_owned()];
    for (name, columns, ids, step, rest) in tables {
        sql.push(format!("DROP TABLE IF EXISTS {name} CASCADE"));
        sql.push(format!("CREATE TABLE IF NOT EXISTS {name} {columns}"));
        if !ids.is_empty() {
            let values: Vec<_> = ids.step_by(step).map(|id| format!("({id}{rest})")).collect();
            sql.push(format!("INSERT INTO {name} VALUES {}", values.join(", ")));
        }
    }
    sql.push(format!("DROP ROLE IF EXISTS {GUESTS}"));
    sql.push(format!("CREATE ROLE {GUESTS}"));
    sql.push(format!("GRANT SELECT, INSERT ON {GUARDED} TO {GUESTS}"));
    let create = |name: &str, shape: Shape| {
        format!("CREATE MATERIALIZED VIEW IF NOT EXISTS {name} AS {}", shape.sql())
    };
    let shapes = Shape::VIEWED.into_iter().chain([Shape::Clock, Shape::Fragile]);
    sql.extend(shapes.map(|shape| create(&shape.view(), shape)));
    sql.extend([replace_sql(0, 0), create(CHANGING[1], Shape::Changing)]);
    sql
}
