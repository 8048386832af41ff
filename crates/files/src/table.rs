//! The table that is loaded, and which of its columns a name in a file means.

use anyhow::{Context, bail, ensure};
use arrow::array::ArrayRef;
use itertools::Itertools;
use tidemark_catalog::access::load_id;
use tidemark_catalog::{ColumnType, Element};
use tidemark_ingest::names::find_alike;
use tidemark_sql::round_times;
use tokio_postgres::Client;
use tokio_postgres::types::Type;

use super::{defaults, explain};

#[derive(Clone)]
pub struct Table {
    pub name: String,
    pub sql_name: String,
    /// Differs from that of any earlier table with this name, and changes with a `TRUNCATE`.
    pub id: String,
    pub columns: Vec<Column>,
    /// Whether a row that is sent again replaces itself.
    pub is_keyed: bool,
}

#[derive(Clone, Default)]
pub struct Column {
    /// It outlasts renames and changes of type. A dropped column has 0.
    pub id: i32,
    pub name: String,
    pub former_names: Vec<String>,
    /// The oldest first, each with a number for when it ended.
    pub former_types: Vec<(usize, ColumnType)>,
    pub kind: Kind,
    pub data_type: Option<ColumnType>,
    /// The digits of a second that it rounds to.
    pub digits: Option<u8>,
    /// Its type as a cast names it.
    pub sql_type: String,
    pub is_required: bool,
    pub is_key: bool,
    /// As SQL.
    pub default: Option<String>,
    /// What that gives, unless it is something new each time, as from `now()`.
    pub default_value: Option<String>,
    /// It counts as NULL, whatever the file has.
    pub is_left_out: bool,
    /// This value of it counts as NULL.
    pub implied: Option<String>,
}

impl Column {
    /// Values of its type, as it would store them.
    pub fn rounded(&self, values: ArrayRef) -> ArrayRef {
        self.digits.and_then(|digits| round_times(&values, digits).ok()).unwrap_or(values)
    }

    /// One that the table no longer has. Without a name, no field fills it.
    pub fn dropped(
        name: Option<&String>,
        data_type: Option<ColumnType>,
        is_document: bool,
    ) -> Self {
        use ColumnType::*;
        let kind = match data_type.unwrap_or(Text) {
            _ if is_document => Kind::Other,
            Text | Varchar { .. } => Kind::Text,
            SmallInt | Int | BigInt => Kind::Integer,
            Real | Double | Numeric { .. } | AnyNumeric => Kind::Fraction,
            Date | Timestamp | TimestampTz => Kind::Date,
            Interval => Kind::Interval,
            Boolean | Uuid | Time | Json | Jsonb | Array(_) => Kind::Other,
        };
        let sql_type = match data_type {
            None if is_document => "json".into(),
            of => of.map(|it| it.to_string()).unwrap_or_default(),
        };
        Self {
            name: name.cloned().unwrap_or_default(),
            kind,
            data_type,
            sql_type,
            ..Self::default()
        }
    }
}

/// What matters of a column's type to how its values are spelled.
#[derive(Clone, Copy, Default, PartialEq)]
pub enum Kind {
    #[default]
    Text,
    Integer,
    Fraction,
    /// With or without a time.
    Date,
    Interval,
    Other,
}

impl Table {
    /// `name` is taken as it is, or else in lower case as SQL would. The server resolves it.
    pub async fn find(client: &Client, name: &str) -> anyhow::Result<Self> {
        let sql = "SELECT c.oid::bigint AS id, a.attname::text, a.atttypid::bigint, a.attnotnull, \
            c.relhasindex, a.atttypmod::int, a.attnum::int, k.conkey::text, \
            (c.relfilenode - c.oid)::bigint AS truncations, format_type(a.atttypid, a.atttypmod), \
            d.adbin::text, n.nspname::text, c.relname::text, c.oid::regclass::text \
            FROM pg_catalog.pg_class c JOIN pg_catalog.pg_attribute a ON a.attrelid = c.oid \
            LEFT JOIN pg_catalog.pg_constraint k ON k.conrelid = c.oid AND k.contype = 'p' \
            JOIN pg_catalog.pg_namespace n ON n.oid = c.relnamespace \
            LEFT JOIN pg_catalog.pg_attrdef d ON d.adrelid = c.oid AND d.adnum = a.attnum \
            WHERE c.oid = to_regclass($1) \
            AND c.relkind = 'r' AND a.attnum > 0 ORDER BY a.attnum";
        let spellings = [name.to_owned(), name.to_lowercase()]
            .into_iter()
            .flat_map(|name| [name.splitn(2, '.').map(quote).join("."), quote(&name)]);
        for name in spellings.unique() {
            let rows = client.query_typed(sql, &[(&name, Type::TEXT)]).await.map_err(explain)?;
            let Some(first) = rows.first() else { continue };
            let key = first.get::<_, Option<&str>>(7).unwrap_or_default();
            let column = |row: &tokio_postgres::Row| {
                let of = Type::from_oid(row.get::<_, i64>(2) as u32).unwrap_or(Type::UNKNOWN);
                Column {
                    id: row.get(6),
                    name: row.get(1),
                    kind: Kind::of(&of),
                    data_type: column_type(&of, row.get(5)),
                    digits: digits(&of, row.get(5)),
                    sql_type: row.get(9),
                    is_required: row.get(3),
                    default: row.get(10),
                    is_key: key
                        .split(['{', ',', '}'])
                        .any(|it| it.parse() == Ok(row.get::<_, i32>(6))),
                    ..Column::default()
                }
            };
            let (id, is_keyed) = (id_of(first), first.get(4));
            let (schema, name): (&str, &str) = (first.get(11), first.get(12));
            let mut columns = rows.iter().map(column).collect_vec();
            note_pasts(&mut columns, first.get("id"), client).await?;
            defaults::evaluate(&mut columns, client).await?;
            return Ok(Self {
                name: if schema == "public" { name.into() } else { format!("{schema}.{name}") },
                sql_name: first.get(13),
                id,
                columns,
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
        let with = if self.columns.iter().any(|it| it.default.is_some()) {
            r" (DEFAULT '\D')"
        } else {
            ""
        };
        format!("COPY {} ({}) FROM STDIN{with}", self.sql_name, columns.join(", "))
    }

    pub fn column(&self, name: &str) -> Option<usize> {
        self.present_column(name).or_else(|| self.renamed_column(name))
    }

    fn renamed_column(&self, name: &str) -> Option<usize> {
        let all = self.columns.iter().enumerate();
        let all = all.flat_map(|(at, it)| it.former_names.iter().map(move |own| (at, &**own)));
        let mut all = all.filter(|it| numbers_in(it.1).eq(numbers_in(name)));
        Some(all.nth(find_alike(all.clone().map(|it| it.1), name)?)?.0)
    }

    fn present_column(&self, name: &str) -> Option<usize> {
        let found = find_alike(self.columns.iter().map(|column| &*column.name), name);
        found.filter(|at| !self.columns[*at].name.is_empty())
    }

    /// The column that a name in a file fills, or `None` if its values are to be left out.
    /// `names` are all the fields' names, of which a column's present one comes before a former one.
    pub fn place(
        &self,
        (name, mut names): (&str, impl Iterator<Item = impl AsRef<str>>),
        skips_extra: bool,
    ) -> anyhow::Result<Option<usize>> {
        let found = self.present_column(name);
        if let Some(Column { name: own, .. }) = found.map(|at| &self.columns[at]) {
            ensure!(
                numbers_in(own).eq(numbers_in(name)),
                "{name:?} may or may not mean the column {own}, as their numbers differ; \
                 rename one of them"
            );
        }
        let is_free = |at: &usize| names.all(|it| self.present_column(it.as_ref()) != Some(*at));
        // Under an earlier load's columns, a name means what it did then.
        let kept = found.filter(|at| !self.columns[*at].is_left_out);
        match kept.or_else(|| self.renamed_column(name).filter(is_free)).or(found) {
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

/// Gives the columns their former names and types.
async fn note_pasts(columns: &mut [Column], oid: i64, client: &Client) -> anyhow::Result<()> {
    let sql = "SELECT * FROM pg_catalog.pg_tidemark_columns WHERE attrelid = $1";
    let rows = client.query_typed(sql, &[(&oid, Type::INT8)]).await.map_err(explain)?;
    for row in &rows {
        let list = |name| row.try_get(name).ok().flatten().unwrap_or("[]");
        if let Some(column) = columns.iter_mut().find(|it| it.id == row.get::<_, i32>("attnum")) {
            column.former_names = serde_json::from_str(list("former_names"))?;
            column.former_types = serde_json::from_str(list("former_types"))?;
        }
    }
    Ok(())
}

fn numbers_in(name: &str) -> impl Iterator<Item = &str> {
    name.split(|c: char| !c.is_numeric()).filter(|it| !it.is_empty())
}

pub fn quote(name: &str) -> String {
    format!("\"{}\"", name.replace('"', "\"\""))
}

fn id_of(row: &tokio_postgres::Row) -> String {
    load_id(row.get::<_, i64>("id") as u64, row.get::<_, i64>("truncations") as u32)
}

/// The type that a result or the catalog describes. `None` is text, or `json`, which keeps its text.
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
        (Type::NUMERIC, _) => ColumnType::AnyNumeric,
        (Type::UUID, _) => ColumnType::Uuid,
        (Type::JSONB, _) => ColumnType::Jsonb,
        _ => {
            let tokio_postgres::types::Kind::Array(element) = of.kind() else { return None };
            ColumnType::Array(column_type(element, -1).map_or(Some(Element::Text), Element::of)?)
        }
    })
}

fn digits(of: &Type, modifier: i32) -> Option<u8> {
    let has_seconds = matches!(*of, Type::TIMESTAMP | Type::TIMESTAMPTZ | Type::TIME);
    u8::try_from(modifier).ok().filter(|_| has_seconds)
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
