//! A real PostgreSQL as the judge. It is given only temporary tables.

use arrow::array::{Array, RecordBatch};
use arrow::util::display::array_value_to_string;
use datafusion::common::ScalarValue;
use itertools::Itertools;
use tidemark_base::{Code, Result, Timestamp};
use tidemark_catalog::{ColumnType, Relation};
use tidemark_sql::Zone;
use tidemark_sql::value::{ColumnWriter, Format};
use tokio_postgres::{Client, NoTls, SimpleQueryMessage};

use crate::world::{Row, has_own_text};

pub struct Postgres(Client);

fn literal(cells: &dyn Array, data_type: ColumnType, row: usize) -> String {
    if cells.is_null(row) {
        return "NULL".into();
    }
    if has_own_text(data_type) {
        let mut text = Default::default();
        ColumnWriter::new(cells, Format::Text, Zone::UTC).unwrap().put(row, &mut text).unwrap();
        return format!("'{}'", str::from_utf8(&text).unwrap());
    }
    format!("'{}'", array_value_to_string(cells, row).unwrap())
}

impl Postgres {
    pub async fn connect(url: &str) -> Self {
        let (client, connection) = tokio_postgres::connect(url, NoTls).await.unwrap();
        tokio::spawn(connection);
        client.batch_execute("SET jit = off").await.unwrap();
        Self(client)
    }

    pub async fn load(&self, relation: &Relation, batches: &[RecordBatch]) {
        let columns = relation.columns.iter().map(|column| {
            let collation =
                if column.data_type == ColumnType::Text { r#"COLLATE "C""# } else { "" };
            format!("\"{}\" {} {collation}", column.name, column.data_type)
        });
        let name = format!("pg_temp.{}", relation.name);
        let mut script =
            format!("DROP TABLE IF EXISTS {name}; CREATE TABLE {name} ({});", columns.format(", "));
        for batch in batches.iter().filter(|batch| batch.num_rows() > 0) {
            let rows = (0..batch.num_rows()).map(|row| {
                let cells = batch.columns().iter().zip(&relation.columns);
                let cells = cells.map(|(cells, column)| literal(cells, column.data_type, row));
                format!("({})", cells.format(", "))
            });
            script += &format!("INSERT INTO {name} VALUES {};", rows.format(", "));
        }
        self.0.batch_execute(&format!("{script} ANALYZE {name}")).await.unwrap();
    }

    /// The rows of a query, with each cell as text.
    pub async fn run(&self, query: &str, now: Timestamp, zone: Zone) -> Result<Vec<Row>> {
        let now = format!("(timestamptz 'epoch' + interval '{} microseconds')", now.0);
        let query = query.replace("current_date", "now()::date").replace("now()", &now);
        let zone = if zone == Zone::UTC { "UTC".into() } else { zone.arrow_name() };
        let query = format!("SET TIME ZONE '{zone}'; {query}");
        let messages = self.0.simple_query(&query).await.map_err(|error| {
            let error = error.as_db_error().unwrap();
            Code(error.code().code().as_bytes().try_into().unwrap()).error(error.message())
        })?;
        let rows = messages.iter().filter_map(|message| match message {
            SimpleQueryMessage::Row(row) => {
                Some((0..row.len()).map(|at| ScalarValue::from(row.get(at))).collect())
            }
            _ => None,
        });
        Ok(rows.collect())
    }
}
