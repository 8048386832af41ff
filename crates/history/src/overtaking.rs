//! A definition changes under connections that know the old one, and each then writes.
//!
//! Every way leaves a price of 1.75 under the new definition, and something else under the old one.

use std::sync::Arc;
use std::time::Duration;

use fastrand::Rng;
use futures::future::join_all;
use serde::{Deserialize, Serialize};

use crate::connection::{Connection, Shared};
use crate::record::{Action, Failure};
use crate::schema::NULL;

pub const CENTS: i64 = 175;
/// A writer outwaits most pauses, so that its statement is the first thing that a woken node sees.
const TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Way {
    /// The price was an integer, and an INSERT gives it.
    Insert,
    /// The price was an integer, and CREATE TABLE AS copies it.
    Copy,
    /// The price is a new column, and an INSERT names it.
    NewColumn,
    /// The price is a new column, and an upsert that does not know it must leave it alone.
    Upsert,
    /// The same, in a block that began before the change.
    OpenUpsert,
}

impl Way {
    const ALL: [Self; 5] =
        [Self::Insert, Self::Copy, Self::NewColumn, Self::Upsert, Self::OpenUpsert];

    pub fn is_upsert(self) -> bool {
        matches!(self, Self::Upsert | Self::OpenUpsert)
    }
}

pub struct Overtaking {
    way: Way,
    table: String,
    /// The key, or nothing for a stream.
    key: &'static str,
    admin: Connection,
    writers: Vec<Connection>,
}

impl Overtaking {
    /// Creates the table through the node `admin`, and has a connection to each of `nodes` use it.
    pub async fn prepare(
        shared: &Arc<Shared>,
        admin: usize,
        nodes: &[usize],
        random: &mut Rng,
    ) -> Result<Self, Failure> {
        let way = Way::ALL[random.usize(..Way::ALL.len())];
        let key = if way.is_upsert() || random.bool() { "PRIMARY KEY" } else { "" };
        let table = format!("history_overtaken_{}_{}", shared.run_name, shared.next_id());
        let admin = Connection::open(shared, admin, TIMEOUT).await?;
        let price = if matches!(way, Way::Insert | Way::Copy) { ", price int" } else { "" };
        admin.statement(&format!("CREATE TABLE {table} (id int {key}, a int{price})")).await?;
        let writers = join_all(nodes.iter().map(|&node| Connection::open(shared, node, TIMEOUT)));
        let writers = writers.await.into_iter().flatten().collect();
        let this = Self { way, table, key, admin, writers };
        for (id, writer) in this.writers.iter().enumerate() {
            writer.statement(&format!("SELECT * FROM {}", this.table)).await?;
            if way == Way::OpenUpsert {
                writer.statement(&format!("BEGIN; {}", this.upsert_sql(id))).await?;
            }
        }
        Ok(this)
    }

    fn upsert_sql(&self, id: usize) -> String {
        format!(
            "INSERT INTO {} (id, a) VALUES ({id}, 5) ON CONFLICT (id) DO UPDATE SET a = excluded.a",
            self.table
        )
    }

    pub async fn redefine(&self) -> Result<(), Failure> {
        let Self { way, table, key, admin, writers } = self;
        let mut steps = match way {
            Way::Insert | Way::Copy => vec![
                format!("DROP TABLE {table}"),
                format!("CREATE TABLE {table} (id int {key}, a int, price numeric(10,2))"),
            ],
            _ => vec![format!("ALTER TABLE {table} ADD COLUMN price numeric(10,2)")],
        };
        if *way == Way::Copy || way.is_upsert() {
            let ids = format!("generate_series(0, {}) id", writers.len());
            steps.push(format!("INSERT INTO {table} SELECT id, 1, 1.75 FROM {ids}"));
        }
        for sql in steps {
            admin.statement(&sql).await?;
        }
        Ok(())
    }

    /// Has every connection write, and records what each was told and what it left.
    pub async fn finish(&self) -> Result<(), Failure> {
        let Self { way, table, admin, writers, .. } = self;
        let (way, start_us) = (*way, admin.now_us());
        let target = |id| if way == Way::Copy { format!("{table}_{id}") } else { table.clone() };
        let write = async |(id, writer): (usize, &Connection)| {
            let sql = match way {
                Way::Insert => format!("INSERT INTO {table} VALUES ({id}, 1, 1.75)"),
                Way::Copy => format!("CREATE TABLE {} AS SELECT * FROM {table}", target(id)),
                Way::NewColumn => format!("INSERT INTO {table} (id, price) VALUES ({id}, 1.75)"),
                Way::Upsert => self.upsert_sql(id),
                Way::OpenUpsert => "COMMIT".to_owned(),
            };
            writer.send(&sql).await.map(drop)
        };
        let outcomes = join_all(writers.iter().enumerate().map(write)).await;
        admin.flush().await?;
        for (id, (writer, outcome)) in writers.iter().zip(outcomes).enumerate() {
            let sql = format!("SELECT (price * 100)::bigint FROM {} WHERE id = {id}", target(id));
            let look = async {
                match admin.integers::<1>(&sql).await {
                    Err(Failure::Error(code, _)) if code == "42P01" => Ok(Vec::new()),
                    Err(Failure::Error(code, _)) if code == "42703" => Ok(vec![NULL]),
                    rows => Ok(rows?.concat()),
                }
            };
            let cents = admin.or_record(&sql, look).await?;
            writer.record(start_us, Action::Overtaken(way, outcome, cents));
        }
        let copies = (0..writers.len()).filter(|_| way == Way::Copy).map(target);
        let tables: Vec<_> = copies.chain([table.clone()]).collect();
        admin.statement(&format!("DROP TABLE IF EXISTS {}", tables.join(", "))).await
    }
}
