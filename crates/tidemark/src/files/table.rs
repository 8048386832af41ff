//! The table that is loaded, and which of its columns a name in a file means.

use anyhow::{Context, bail};
use tidemark_catalog::ColumnType;
use tidemark_catalog::access::load_id;
use tidemark_ingest::names::find_alike;
use tokio_postgres::Client;
use tokio_postgres::types::Type;

use super::explain;

pub struct Table {
    pub name: String,
    pub sql_name: String,
    /// Differs from that of any earlier table with this name, and changes with a `TRUNCATE`.
    pub id: String,
    pub columns: Vec<Column>,
    pub is_keyed: bool,
}

pub struct Column {
    pub name: String,
    pub kind: Kind,
    pub data_type: Option<ColumnType>,
    /// The same as a cast names it.
    pub sql_type: String,
    pub is_required: bool,
    pub is_key: bool,
    pub has_default: bool,
}

/// What matters of a column's type to how its values are spelled.
#[derive(Clone, Copy, PartialEq)]
pub enum Kind {
    Text,
    Integer,
    Fraction,
    /// With or without a time.
    Date,
    Interval,
    Other,
}

impl Table {
    /// `name` is taken as it is, or else in lower case as SQL would.
    pub async fn find(client: &Client, name: &str) -> anyhow::Result<Self> {
        let sql = "SELECT c.oid::bigint AS id, a.attname::text, a.atttypid::bigint, a.attnotnull, \
            c.relhasindex, a.atttypmod::int, a.attnum::int, k.conkey::text, \
            (c.relfilenode - c.oid)::bigint AS truncations, format_type(a.atttypid, a.atttypmod), \
            a.atthasdef, c.oid::regclass::text AS sql_name \
            FROM pg_catalog.pg_class c JOIN pg_catalog.pg_attribute a ON a.attrelid = c.oid \
            LEFT JOIN pg_catalog.pg_constraint k ON k.conrelid = c.oid AND k.contype = 'p' \
            JOIN pg_catalog.pg_namespace n ON n.oid = c.relnamespace \
            WHERE concat(nullif(n.nspname, 'public') || '.', c.relname) = $1 \
            AND c.relkind = 'r' AND a.attnum > 0 ORDER BY a.attnum";
        let bare = name.strip_prefix("public.").unwrap_or(name);
        for name in [name.to_owned(), bare.to_owned(), bare.to_lowercase()] {
            let rows = client.query_typed(sql, &[(&name, Type::TEXT)]).await.map_err(explain)?;
            let Some(first) = rows.first() else { continue };
            let key = first.get::<_, Option<&str>>(7).unwrap_or_default();
            let column = |row: &tokio_postgres::Row| {
                let of = Type::from_oid(row.get::<_, i64>(2) as u32).unwrap_or(Type::UNKNOWN);
                Column {
                    name: row.get(1),
                    kind: Kind::of(&of),
                    data_type: column_type(&of, row.get(5)),
                    sql_type: row.get(9),
                    is_required: row.get(3),
                    has_default: row.get(10),
                    is_key: key
                        .split(['{', ',', '}'])
                        .any(|it| it.parse() == Ok(row.get::<_, i32>(6))),
                }
            };
            let (id, is_keyed) = (id_of(first), first.get(4));
            return Ok(Self {
                name,
                sql_name: first.get("sql_name"),
                id,
                columns: rows.iter().map(column).collect(),
                is_keyed,
            });
        }
        bail!("there is no table \"{name}\"; create it first")
    }

    /// Whether its name still means this table, and that has not been truncated. A transaction
    /// that holds an epoch is told how it was then.
    pub async fn is_unchanged(&self, client: &Client) -> Result<bool, tokio_postgres::Error> {
        let sql = "SELECT oid::bigint AS id, (relfilenode - oid)::bigint AS truncations \
            FROM pg_catalog.pg_class WHERE oid = to_regclass($1)";
        let rows = client.query_typed(sql, &[(&self.sql_name, Type::TEXT)]).await?;
        Ok(rows.iter().any(|row| id_of(row) == self.id))
    }

    /// False for a role that may not read it.
    pub async fn is_seen_empty(&self, client: &Client) -> bool {
        let sql = format!("SELECT 1 FROM {} LIMIT 1", self.sql_name);
        client.query_typed(&sql, &[]).await.is_ok_and(|rows| rows.is_empty())
    }

    pub fn overtaken(&self) -> anyhow::Error {
        anyhow::anyhow!("{} was truncated or dropped during the load", self.name)
    }

    /// The statement that takes rows with all its columns.
    pub fn copy_statement(&self) -> String {
        let columns: Vec<_> = self.columns.iter().map(|column| quote(&column.name)).collect();
        let with =
            if self.columns.iter().any(|it| it.has_default) { r" (DEFAULT '\D')" } else { "" };
        format!("COPY {} ({}) FROM STDIN{with}", self.sql_name, columns.join(", "))
    }

    pub fn column(&self, name: &str) -> Option<usize> {
        find_alike(self.columns.iter().map(|column| &*column.name), name)
    }

    /// The column that a name in a file fills, or `None` if its values are to be left out.
    pub fn place(&self, name: &str, skips_extra: bool) -> anyhow::Result<Option<usize>> {
        match self.column(name) {
            None if skips_extra => Ok(None),
            found => found.map(Some).with_context(|| {
                let names: Vec<_> = self.columns.iter().map(|column| &column.name[..]).collect();
                format!(
                    "{} has no column {name:?}, only {}; --skip-extra-columns leaves it out",
                    self.name,
                    names.join(", ")
                )
            }),
        }
    }

    /// Refuses a header that fills a column twice, or none at all.
    pub fn check_places(&self, places: &[Option<usize>]) -> anyhow::Result<()> {
        for (index, column) in self.columns.iter().enumerate() {
            if places.iter().filter(|place| **place == Some(index)).count() > 1 {
                bail!("the column {} is given twice", column.name);
            }
        }
        if places.iter().all(Option::is_none) {
            bail!("none of the names is a column of {}", self.name);
        }
        Ok(())
    }
}

pub fn quote(name: &str) -> String {
    format!("\"{}\"", name.replace('"', "\"\""))
}

fn id_of(row: &tokio_postgres::Row) -> String {
    load_id(row.get::<_, i64>("id") as u64, row.get::<_, i64>("truncations") as u32)
}

/// The type that a result or the catalog describes. `None` is text, a list, or a `numeric` in which
/// each value has its own scale.
pub fn column_type(of: &Type, modifier: i32) -> Option<ColumnType> {
    Some(match (of.clone(), modifier - 4) {
        (Type::BOOL, _) => ColumnType::Boolean,
        (Type::INT2, _) => ColumnType::SmallInt,
        (Type::INT4, _) => ColumnType::Int,
        (Type::INT8, _) => ColumnType::BigInt,
        (Type::FLOAT4, _) => ColumnType::Real,
        (Type::FLOAT8, _) => ColumnType::Double,
        (Type::NUMERIC, digits @ 0..) => {
            ColumnType::Numeric { precision: (digits >> 16) as u8, scale: digits as i8 }
        }
        (Type::DATE, _) => ColumnType::Date,
        (Type::TIMESTAMP, _) => ColumnType::Timestamp,
        (Type::TIMESTAMPTZ, _) => ColumnType::TimestampTz,
        (Type::TIME, _) => ColumnType::Time,
        (Type::INTERVAL, _) => ColumnType::Interval,
        _ => return None,
    })
}

impl Kind {
    fn of(data_type: &Type) -> Self {
        match *data_type {
            Type::TEXT | Type::VARCHAR => Self::Text,
            Type::INT2 | Type::INT4 | Type::INT8 => Self::Integer,
            Type::FLOAT4 | Type::FLOAT8 | Type::NUMERIC => Self::Fraction,
            Type::DATE | Type::TIMESTAMP | Type::TIMESTAMPTZ => Self::Date,
            Type::INTERVAL => Self::Interval,
            _ => Self::Other,
        }
    }
}
