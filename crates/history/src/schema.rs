//! The tables and the writes of a run, and their SQL.
//!
//! A write's rows are a function of its id, so the record holds only how many there were.

use serde::{Deserialize, Serialize};

use crate::keeping::{ASIDES, Kept};
use crate::readings::{self, Amendment, Panel, READINGS, SITES, Slice};
use crate::samples::{self, Correction};
use crate::shapes::{CHANGING, Shape, replace_sql};
use crate::stamps;

pub const STREAMS: [&str; 3] = ["history_events", "history_notes", "history_bulk"];
pub const EVENTS: usize = 0;
pub const NOTES: usize = 1;
pub const BULK: usize = 2;
pub const SAMPLES: &str = "history_samples";
/// The tables that roles get and lose their rights to, and a role that always has them.
pub const GUARDED: &str = "history_guarded";
pub const WATCHED: &str = "history_registers";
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
    Meter { rows: u32, at_s: i64 },
    Amend(Amendment),
    Move { first: i64, site: Option<i64> },
    Jot,
    Stamp { at_us: i64, value: i64 },
    Unstamp { write: u64 },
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
        matches!(self, Self::Sample { .. } | Self::Meter { .. } | Self::Jot | Self::Stamp { .. })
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

    /// None for readings, which go by COPY.
    pub fn change_sql(&self) -> Option<String> {
        self.merge_sql().filter(|_| mix(self.id).is_multiple_of(3)).or_else(|| self.plain_sql())
    }

    /// A MERGE with the same effect and count, for some changes of keyed tables.
    fn merge_sql(&self) -> Option<String> {
        let upsert = |column| {
            format!("UPDATE SET {column} = s.b WHEN NOT MATCHED THEN INSERT VALUES (s.a, s.b)")
        };
        let (table, key, rows, action) = match self.change? {
            Change::Transfer { from, to, amount } if from != to => {
                let action = "UPDATE SET hits = hits + 1, balance = balance + s.b".into();
                ("history_accounts", "id", format!("({from}, -{amount}), ({to}, {amount})"), action)
            }
            Change::Assign { key, group } => {
                ("history_groups", "k", format!("({key}, {group})"), upsert("grp"))
            }
            Change::Unassign { key } => {
                ("history_groups", "k", format!("({key}, 0)"), "DELETE".into())
            }
            Change::Increment { counter } if counter % 2 == 0 => (
                "history_counters_0",
                "id",
                format!("({counter}, 1)"),
                "UPDATE SET n = n + s.b".into(),
            ),
            Change::Store { register } => {
                ("history_registers", "id", format!("({register}.0, {})", self.id), upsert("w"))
            }
            Change::Claim { ticket } if ticket % 2 == 0 => {
                ("history_tickets_0", "id", format!("({ticket}, 0)"), "DELETE".into())
            }
            _ => return None,
        };
        Some(format!(
            "MERGE INTO {table} USING (VALUES {rows}) s (a, b) ON {key} = s.a \
             WHEN MATCHED THEN {action}"
        ))
    }

    fn plain_sql(&self) -> Option<String> {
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
            Change::Meter { .. } => return None,
            Change::Amend(amendment) => amendment.sql(),
            Change::Move { first, site } => readings::move_sql(first, site),
            Change::Jot => format!("INSERT INTO history_jottings VALUES ({})", self.id),
            Change::Stamp { at_us, value } => stamps::insert_sql(self.id, at_us, value),
            Change::Unstamp { write } => format!("DELETE FROM history_stamps WHERE w = {write}"),
            Change::Increment { counter } => {
                format!("UPDATE {} SET n = n + 1 WHERE id = {counter}", counter_table(counter))
            }
            Change::Store { register } if self.id % 2 == 1 => format!(
                "INSERT INTO history_registers VALUES ({register}.0, {}) \
                 ON CONFLICT (id) DO UPDATE SET w = excluded.w",
                self.id
            ),
            Change::Store { register } => {
                format!("INSERT INTO history_registers VALUES ({register}, {})", self.id)
            }
            Change::Claim { ticket } => {
                format!("DELETE FROM history_tickets_{} WHERE id = {ticket}", ticket % 2)
            }
        })
    }
}

pub fn counter_table(counter: i64) -> String {
    format!("history_counters_{}", counter % 2)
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
    let expiring = format!(
        "(w bigint, k int, v int, ts timestamptz) \
         WITH (time_column = 'ts', retention = '{} seconds')",
        stamps::RETENTION_S
    );
    // Each table has a row for every `step`th id of a range, with the rest of its values.
    let tables = [
        (STREAMS[EVENTS], stream, 0..0, 1, ""),
        (STREAMS[NOTES], stream, 0..0, 1, ""),
        (STREAMS[BULK], &sharded, 0..0, 1, ""),
        (SAMPLES, &sharded, 0..0, 1, ""),
        (READINGS, "(w bigint, n int, k int, v int, ts timestamptz NOT NULL)", 0..0, 1, ""),
        (SITES, "(k int PRIMARY KEY, site int)", 0..readings::METERS, 1, ", 0"),
        ("history_jottings", "(w bigint)", 0..0, 1, ""),
        ("history_stamps", &expiring, 0..0, 1, ""),
        (ASIDES, "(k int, v int)", 0..0, 1, ""),
        ("history_files", "(f bigint, n bigint, pad text)", 0..0, 1, ""),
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
        ("history_registers", "(id numeric PRIMARY KEY, w bigint)", 0..REGISTERS, 1, ", 0"),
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
    sql.push(format!("GRANT SELECT, INSERT ON {GUARDED}, {WATCHED} TO {GUESTS}"));
    let create = |name: &str, shape: Shape| {
        let fading =
            format!("WITH (time_column = 'tick', retention = '{} seconds')", stamps::FADING_S);
        let options = if shape == Shape::Fading { &fading } else { "" };
        format!("CREATE MATERIALIZED VIEW IF NOT EXISTS {name} {options} AS {}", shape.sql())
    };
    let shapes = Shape::VIEWED.into_iter().chain(Shape::TIMED).chain([Shape::Fragile]);
    sql.extend(shapes.map(|shape| create(&shape.view(), shape)));
    // A fill would stop this view's clock. No later view takes it along if a reader comes between.
    let fading = Shape::Fading.view();
    sql.push(format!(
        "CREATE MATERIALIZED VIEW IF NOT EXISTS {fading}_rows AS SELECT count(*) FROM {fading}"
    ));
    let panel = |it: Panel| {
        let name = Shape::Metered(it, Slice::Whole).view();
        format!("CREATE MATERIALIZED VIEW IF NOT EXISTS {name} AS {}", it.sql())
    };
    sql.extend(Panel::ALL.map(panel));
    let kept =
        |it: Kept| format!("CREATE MATERIALIZED VIEW IF NOT EXISTS {} AS {}", it.view(), it.sql());
    sql.extend(Kept::ALL.map(kept));
    sql.extend([replace_sql(0, 0), create(CHANGING[1], Shape::Changing)]);
    sql
}
