//! Random queries and writes over the generator's tables.
//!
//! Any expression may be a subquery, and may use any column or aggregate of the queries around it.
//! All relations name their columns `c0`, `c1` and so on, and neighbours share their aliases. Each
//! statement has one right answer: whatever picks rows by an order sorts by all that it shows.

use fastrand::Rng;
use itertools::Itertools;

use super::generator::Table;
use super::generator::payloads::values;
use super::parameters::mark;
use super::payloads;

#[derive(Clone, Copy, PartialEq)]
pub enum Type {
    Int,
    Numeric,
    Float,
    Real,
    Text,
    Bool,
    Time,
    Interval,
    Uuid,
    Jsonb,
    /// A `jsonb` whose equal numbers may have different scales.
    Figures,
    Ints,
    Texts,
    Numerics,
    /// A time of day.
    Clock,
    /// These two are a date and an instant that may be infinite.
    Day,
    Bound,
    /// A time zone's name.
    Zone,
}
use Type::*;

/// Each type, its letter in a template, and its name in SQL.
const SPELLINGS: [(Type, char, &str); 18] = [
    (Int, 'i', "bigint"),
    (Numeric, 'n', "numeric"),
    (Float, 'f', "float8"),
    (Real, 'r', "real"),
    (Text, 's', "text"),
    (Bool, 'b', "boolean"),
    (Time, 't', "timestamptz"),
    (Interval, 'v', "interval"),
    (Uuid, 'u', "uuid"),
    (Jsonb, 'j', "jsonb"),
    (Figures, 'J', "jsonb"),
    (Ints, 'I', "int[]"),
    (Texts, 'S', "text[]"),
    (Numerics, 'N', "numeric[]"),
    (Clock, 'c', "time"),
    (Day, 'd', "date"),
    (Bound, 'e', "timestamptz"),
    (Zone, 'z', "text"),
];

impl Type {
    fn name(self) -> &'static str {
        SPELLINGS.iter().find(|it| it.0 == self).unwrap().2
    }

    pub fn element(self) -> Option<Self> {
        match self {
            Ints => Some(Int),
            Texts => Some(Text),
            Numerics => Some(Numeric),
            _ => None,
        }
    }

    fn is_plain(self) -> bool {
        TYPES.contains(&self)
    }
}

const TYPES: [Type; 15] =
    [Int, Int, Int, Int, Int, Int, Int, Numeric, Float, Real, Text, Text, Bool, Time, Interval];

#[derive(Clone)]
struct Value {
    sql: String,
    data_type: Type,
    /// It means something else in a subquery, as `count(*)` does.
    is_local: bool,
}

/// What each enclosing query offers, innermost last.
type Levels = Vec<Vec<Value>>;

pub struct Grammar {
    random: Rng,
    tables: Vec<Table>,
    /// Whether values may be so large that the order of additions matters.
    is_extreme: bool,
    /// Whether it also draws from [`payloads`], and makes MERGE and WITH RECURSIVE.
    pub has_payloads: bool,
    levels: Levels,
    /// The WITH queries in sight, and their columns.
    named: Vec<(String, Vec<Type>)>,
    /// How many more subqueries and joins the statement may have.
    pub budget: u8,
}

fn type_of(column: &str) -> Option<Type> {
    Some(match column {
        "int" | "smallint" | "bigint" => Int,
        "float8" => Float,
        "real" => Real,
        "text" => Text,
        "boolean" => Bool,
        "timestamptz" => Time,
        "uuid" => Uuid,
        "jsonb" => Jsonb,
        "int[]" => Ints,
        "text[]" => Texts,
        "numeric[]" => Numerics,
        "time(2)" => Clock,
        "timestamp(1) with time zone" => Bound,
        "date" | "json" | "timestamp(0)" => return None,
        _ => Numeric,
    })
}

fn columns(alias: &str, types: impl IntoIterator<Item = Option<Type>>) -> Vec<Value> {
    let value = |(at, data_type): (usize, Option<Type>)| {
        Some(Value { sql: format!("{alias}.c{at}"), data_type: data_type?, is_local: false })
    };
    types.into_iter().enumerate().filter_map(value).collect()
}

fn table_columns(alias: &str, table: &Table) -> Vec<Value> {
    let mut values = columns(alias, table.columns.iter().map(|column| type_of(column.0)));
    for (at, column) in table.columns.iter().enumerate() {
        let readings: &[_] = match column.0 {
            "json" => &[("CAST(@ AS jsonb)", Jsonb), ("(@ ->> 'a')", Text)],
            "timestamp(0)" => &[("CAST(@ AS timestamptz)", Time), ("CAST(@ AS date)", Day)],
            "numeric[]" => &[("CAST(to_json(@) AS jsonb)", Figures)],
            _ => &[],
        };
        values.extend(readings.iter().map(|&(sql, data_type)| Value {
            sql: sql.replace('@', &format!("{alias}.c{at}")),
            data_type,
            is_local: false,
        }));
    }
    values
}

pub fn names(count: usize) -> String {
    (0..count).map(|at| format!("c{at}")).join(", ")
}

impl Grammar {
    pub fn new(random: Rng, tables: Vec<Table>, is_extreme: bool, has_payloads: bool) -> Self {
        let (levels, named) = Default::default();
        Self { random, tables, is_extreme, has_payloads, levels, named, budget: 0 }
    }

    /// A query, its number of columns, and whether its rows have one right order.
    pub fn query(&mut self) -> (String, usize, bool) {
        self.budget = self.random.u8(1..6);
        let types = self.types(4);
        let (query, is_ordered) = (self.rows(&types), self.one_in(4));
        let order = if is_ordered { self.order(1..=types.len()) } else { String::new() };
        let query = if is_ordered { format!("SELECT * FROM ({query}) z {order}") } else { query };
        (query, types.len(), is_ordered)
    }

    /// A query over WITH RECURSIVE, whose first column counts the rounds, and its number of columns.
    pub fn recursion(&mut self) -> (String, usize) {
        self.budget = self.random.u8(..3);
        let (own, types) = ([vec![Int], self.types(3)].concat(), self.types(3));
        let first = (1..own.len()).map(|at| format!("c{at}::{}", own[at].name())).join(", ");
        let first =
            format!("SELECT 0, {first} FROM ({}) z ({})", self.rows(&own), names(own.len()));
        let table = self.random.choice(&self.tables).unwrap().clone();
        let earlier = columns("r", own.iter().copied().map(Some));
        self.levels = vec![[earlier, table_columns("t", &table)].concat()];
        let next = own[1..].iter().map(|&it| format!("({})::{}", self.expr(it, 2), it.name()));
        let next = next.collect_vec().join(", ");
        let next = format!(
            "SELECT r.c0 + 1, {next} FROM n0 r {} {} t ON t.c0 = r.c0 AND {} WHERE r.c0 < 3",
            self.pick(&["JOIN", "LEFT JOIN"]),
            table.name,
            self.expr(Bool, 1)
        );
        self.levels.clear();
        let union = self.pick(&["UNION", "UNION ALL"]);
        let with = format!("WITH RECURSIVE n0 ({}) AS ({first} {union} {next})", names(own.len()));
        if self.one_in(2) {
            return (format!("{with} SELECT * FROM n0"), own.len());
        }
        self.named.push(("n0".into(), own));
        let body = self.select(&types, None);
        self.named.pop();
        (format!("{with} {body}"), types.len())
    }

    /// Its source has each key once.
    fn merge(&mut self, table: &Table) -> String {
        let (rows, theirs) = self.derived("v");
        let order = (1..=theirs.len()).join(", ");
        let mut statement = format!(
            "MERGE INTO {} w USING (SELECT DISTINCT ON (1) * FROM {rows} WHERE c0 BETWEEN 0 AND 15 \
             ORDER BY {order}) v ON w.c0 = v.c0",
            table.name
        );
        let mut actions = ["DELETE", "UPDATE", "UPDATE", "DO NOTHING", "INSERT", "INSERT"];
        self.random.shuffle(&mut actions);
        for &action in &actions[..self.random.usize(1..5)] {
            let own = if action == "INSERT" { Vec::new() } else { table_columns("w", table) };
            self.levels = vec![[own, theirs.clone()].concat()];
            let (not, rest) = match action {
                "INSERT" => {
                    let mut values = (1..table.columns.len()).map(|at| self.new_value(table, at));
                    ("NOT", format!("VALUES (v.c0, {})", values.join(", ")))
                }
                "UPDATE" => {
                    let at = self.random.usize(table.keys..table.columns.len());
                    ("", format!("SET c{at} = {}", self.new_value(table, at)))
                }
                _ => ("", String::new()),
            };
            let condition = self.fill(&["true", "{b}", "{b} IS NOT FALSE"], Bool, 1);
            statement += &format!(" WHEN {not} MATCHED AND {condition} THEN {action} {rest}");
        }
        self.levels.clear();
        statement
    }

    fn new_value(&mut self, table: &Table, at: usize) -> String {
        let (name, is_nullable) = table.columns[at];
        match type_of(name).filter(|_| is_nullable) {
            Some(data_type) => self.expr(data_type, 1),
            None => {
                table.value(at, &mut self.random, 0).map_or("NULL".into(), |it| format!("'{it}'"))
            }
        }
    }

    /// An UPDATE, a DELETE or a MERGE of a table.
    pub fn change(&mut self, table: &Table) -> String {
        self.budget = self.random.u8(1..4);
        if self.has_payloads && table.keys > 0 && !self.one_in(3) {
            return self.merge(table);
        }
        let (name, own) = (&table.name, table_columns("w", table));
        self.levels = vec![Vec::new()];
        let (others, joined) = if self.one_in(4) { self.relation("v") } else { Default::default() };
        self.levels = vec![[own.clone(), joined].concat()];
        let condition = self.condition(2);
        // Which of several joined rows a new value comes from is left open, so none uses them.
        self.levels = vec![own];
        let at = self.random.usize(table.keys..table.columns.len());
        let with =
            |word: &str| if others.is_empty() { String::new() } else { format!("{word} {others}") };
        let statement = match type_of(table.columns[at].0).filter(|_| !self.one_in(4)) {
            Some(data_type) => {
                let value =
                    if self.one_in(2) { self.scalar(data_type) } else { self.expr(data_type, 2) };
                format!("UPDATE {name} w SET c{at} = {value} {} WHERE {condition}", with("FROM"))
            }
            None => format!("DELETE FROM {name} w {} WHERE {condition}", with("USING")),
        };
        self.levels.clear();
        statement
    }

    pub fn one_in(&mut self, times: u8) -> bool {
        self.random.u8(..times) == 0
    }

    pub fn pick<T: Clone>(&mut self, choices: &[T]) -> T {
        choices[self.random.usize(..choices.len())].clone()
    }

    /// Whether to spend on one more subquery or join.
    fn spends(&mut self, one_in: u8) -> bool {
        let spends = self.budget > 0 && self.one_in(one_in);
        self.budget -= u8::from(spends);
        spends
    }

    fn types(&mut self, most: usize) -> Vec<Type> {
        (0..self.random.usize(1..=most)).map(|_| self.any_type()).collect()
    }

    pub fn any_type(&mut self) -> Type {
        self.pick(if self.has_payloads { &payloads::TYPES } else { &TYPES })
    }

    pub fn order(&mut self, keys: impl IntoIterator<Item = impl std::fmt::Display>) -> String {
        let directions = ["", "", " DESC", " NULLS FIRST", " DESC NULLS LAST"];
        let mut keys =
            keys.into_iter().map(|key| format!("{key}{}", self.pick(&directions))).collect_vec();
        self.random.shuffle(&mut keys);
        format!("ORDER BY {}", keys.join(", "))
    }

    /// Fills a template. A [letter](SPELLINGS) in braces is an expression of that type, and `{x}` is one
    /// of `own`. `?` is a constant of `own` that states no type, and `&` an array of those. `#` is a
    /// small number and `~` a comparison. After a backslash, each stands for itself.
    pub fn fill(&mut self, templates: &[&str], own: Type, depth: u8) -> String {
        let (mut filled, mut letters) = (String::new(), self.pick(templates).chars());
        while let Some(letter) = letters.next() {
            filled += &match letter {
                '\\' => letters.next().unwrap().into(),
                '#' => self.random.u8(1..4).to_string(),
                '~' => self.pick(&["=", "=", "<>", "<", "<=", ">", ">="]).into(),
                '?' => {
                    let text = self.text(own);
                    mark(self.random.u32(..), text)
                }
                '&' => {
                    let count = self.random.usize(..5);
                    let items = (0..count).map(|_| self.text(own)).collect_vec();
                    let quoted = |it: &&str| format!("\"{it}\"").replace("\"NULL\"", "NULL");
                    mark(
                        self.random.u32(..),
                        &format!("{{ {}}}", items.iter().map(quoted).join(",")),
                    )
                }
                '{' => {
                    let (letter, _) = letters.next_tuple().unwrap();
                    let spelling = SPELLINGS.iter().find(|it| it.1 == letter);
                    self.expr(spelling.map_or(own, |it| it.0), depth)
                }
                letter => letter.into(),
            };
        }
        filled
    }

    /// A value of this query, or less often of one further out.
    fn column(&mut self, data_type: Type) -> Option<String> {
        let innermost = self.levels.len().checked_sub(1)?;
        let level = if self.one_in(4) { self.random.usize(..=innermost) } else { innermost };
        self.column_at(level, data_type)
    }

    fn column_at(&mut self, level: usize, data_type: Type) -> Option<String> {
        let is_innermost = level + 1 == self.levels.len();
        let fits = |it: &&Value| it.data_type == data_type && (is_innermost || !it.is_local);
        let values = self.levels[level].iter().filter(fits).collect_vec();
        self.random.choice(values).map(|value| value.sql.clone())
    }

    /// A value as a client would send it. Only extreme floats may make sums inexact.
    fn text(&mut self, data_type: Type) -> &'static str {
        let texts: &[&str] = match data_type {
            _ if self.one_in(8) => &["NULL"],
            Int => &["0", "1", "2", "3", "-1"],
            Numeric => &["1.33", "2.660", "0", "1.5"],
            Float | Real if self.is_extreme => &["0.1", "1.1", "-0", "NaN", "16777217"],
            Float | Real => &["0", "-0", "0.5", "1", "2.5"],
            Text => &["", "a", "ab", "é"],
            Bool => &["t", "f"],
            Time => &["2024-03-31 01:00Z", "2024-03-31 03:30", "2024-10-27 02:30", "2024-03-10"],
            Interval => &["1 hour", "1 day", "0"],
            Uuid | Jsonb | Ints | Texts | Numerics => values(data_type.name()),
            Figures => &["1.5", "1.50", "[1.500]", "[0.00, 2.66]", r#"{"a": 1.330}"#],
            Clock => values("time(2)"),
            Day | Bound => &["infinity", "-infinity", "2024-03-31", "2024-10-27"],
            Zone => &["UTC", "Europe/Berlin", "america/new_york", "Asia/Kathmandu"],
        };
        self.pick(texts)
    }

    fn constant(&mut self, data_type: Type) -> String {
        let constants: &[&str] = match data_type {
            Int => &["#", "#", "#", "0", "NULL::int", "(-#)", "#::bigint", "?::int"],
            Numeric => &["#.5", "0.0", "#.33", "NULL::numeric(8,2)", "?::numeric"],
            Float => &["#.5::float8", "0::float8", "NULL::float8", "?::float8"],
            Real => &["#.5::real", "(-0::real)", "?::real"],
            Text => &["'a'::text", "''::text", "'ab'::text", "NULL::text", "?::text"],
            Bool => &["true", "true", "false", "NULL::boolean", "?::boolean"],
            Time => &["timestamptz '2024-03-31 01:00Z'", "NULL::timestamptz", "?::timestamptz"],
            Interval => &["interval '# hours'", "interval '0'", "NULL::interval", "?::interval"],
            Zone => &["(CASE {i} % 3 WHEN 0 THEN ?::text WHEN 1 THEN ? ELSE ? END)"],
            _ => &[&format!("?::{}", data_type.name())],
        };
        self.fill(constants, data_type, 0)
    }

    fn expr(&mut self, data_type: Type, depth: u8) -> String {
        if data_type == Zone {
            return self.constant(Zone);
        }
        if depth > 0 && self.spends(5) {
            return if data_type == Bool { self.test() } else { self.scalar(data_type) };
        }
        if depth == 0 || data_type != Bool && self.one_in(2) {
            let column = self.column(data_type).filter(|_| !self.one_in(8));
            return column.unwrap_or_else(|| self.constant(data_type));
        }
        let templates: &[&str] = match data_type {
            _ if self.one_in(5) => &[
                "CASE WHEN {b} THEN {x} ELSE {x} END",
                "CASE WHEN {b} THEN {x} END",
                "coalesce({x}, {x})",
                "coalesce({x}, ?)",
                "nullif({x}, {x})",
                "greatest({x}, {x})",
            ],
            _ if self.has_payloads && self.one_in(2) => return self.payload(data_type, depth - 1),
            Int => &[
                "{i} + {i}",
                "{i} - {i}",
                "{i} * #",
                "{i} % #",
                "{i} / #",
                "abs({i})",
                "length({s})",
                "({b})::int",
            ],
            Numeric => {
                &["{n} + {n}", "{n} * {i}", "{n} - {i}", "round({n}, 1)", "{i} * 0.5", "-{n}"]
            }
            Float => &[
                "{f} + {f}",
                "{f} * #",
                "-{f}",
                "abs({f})",
                "({i})::float8",
                "{r} * #",
                "{r} + {i}",
            ],
            Real => &["{r} + {r}", "-{r}", "abs({r})", "({i})::real"],
            Text => {
                &["{s} || {s}", "left({s}, #)", "upper({s})", "({i})::text", "concat({s}, {i})"]
            }
            Time => &[
                "date_trunc('hour', {t})",
                "date_trunc('day', {t})",
                "{t} + interval '# hours'",
                "{t} - interval '1 day'",
                "{t} + interval '23 hours'",
                "{t} - {v}",
            ],
            Interval => &["{t} - {t}", "{i} % 4 * interval '1 hour'"],
            Bool => {
                let compared = self.any_type();
                let tests = [
                    "{x} ~ {x}",
                    "{x} ~ {x}",
                    "{x} ~ {x}",
                    "{x} IS NULL",
                    "{x} IS NOT NULL",
                    "{x} IS NOT DISTINCT FROM {x}",
                    "{x} IS DISTINCT FROM {x}",
                    "{x} IN ({x}, {x})",
                    "{x} NOT IN ({x}, {x})",
                    "{x} BETWEEN {x} AND {x}",
                    "{i} ~ {n}",
                    "{r} ~ {n}",
                    "{r} ~ {f}",
                    "{r} IN (0.1, 1.1, #.5, 0)",
                    "{f} IN (0.1, 1, 2, 0, 2.5)",
                    "{x} ~ ?",
                    "{x} IN (?, ?, ?, ?)",
                    "{x} = ANY (&)",
                    "{x} <> ALL (&)",
                    "({i}, {x}) ~ ({i}, {x})",
                    "{b} AND {b}",
                    "{b} OR {b}",
                    "{b} OR {b}",
                    "NOT {b}",
                    "{b} IS NOT TRUE",
                ];
                let fits = |test: &&str| compared.is_plain() || !test.contains('&');
                let tests = tests.into_iter().filter(fits).collect_vec();
                return format!("({})", self.fill(&tests, compared, depth - 1));
            }
            _ => return self.payload(data_type, depth - 1),
        };
        format!("({})", self.fill(templates, data_type, depth - 1).replace("--", "- -"))
    }

    fn condition(&mut self, depth: u8) -> String {
        if self.spends(2) { self.test() } else { self.expr(Bool, depth) }
    }

    fn scalar(&mut self, data_type: Type) -> String {
        match self.random.u8(..10) {
            ..3 if let Some(element) = data_type.element() => {
                format!("ARRAY(SELECT * FROM ({}) z {})", self.rows(&[element]), self.order([1]))
            }
            0 => format!("({})", self.rows(&[data_type])),
            1..5 => {
                let (rows, order) = (self.rows(&[data_type]), self.order([1]));
                let page = self.pick(&["LIMIT 1", "LIMIT 1", "LIMIT 1 OFFSET 1"]);
                format!("(SELECT * FROM ({rows}) z {order} {page})")
            }
            _ => format!("({})", self.select(&[data_type], Some(0))),
        }
    }

    fn test(&mut self) -> String {
        let (data_type, not) = (self.any_type(), self.pick(&["", "NOT "]));
        let (value, rows) = (self.expr(data_type, 1), |it: &mut Self| it.rows(&[data_type]));
        match self.random.u8(..8) {
            0..3 => format!("({not}EXISTS ({}))", rows(self)),
            3..6 => format!("({value} {not}IN ({}))", rows(self)),
            6 => format!("({value} {} ({}))", self.fill(&["~ ANY", "~ ALL"], Int, 0), rows(self)),
            _ => format!(
                "(({value}, {}) {not}IN ({}))",
                self.expr(Int, 0),
                self.rows(&[data_type, Int])
            ),
        }
    }

    /// A query with columns of these types.
    pub fn rows(&mut self, types: &[Type]) -> String {
        if self.spends(10) {
            let op = self.pick(&[
                "UNION",
                "UNION ALL",
                "INTERSECT",
                "INTERSECT ALL",
                "EXCEPT",
                "EXCEPT ALL",
            ]);
            return format!("({}) {op} ({})", self.rows(types), self.rows(types));
        }
        if self.spends(16) {
            let (name, own) = (format!("n{}", self.named.len()), self.types(3));
            let with = format!("WITH {name} ({}) AS ({})", names(own.len()), self.rows(&own));
            self.named.push((name, own));
            let body = self.select(types, None);
            self.named.pop();
            return format!("{with} {body}");
        }
        if self.spends(6) {
            return self.window(types);
        }
        if self.has_payloads && types[0].element().is_none() && self.spends(12) {
            let (rows, names) = (self.rows(types), names(types.len()));
            let first = format!("unnest(ARRAY[c0, {}])", self.constant(types[0]));
            return format!("SELECT {} FROM ({rows}) z ({names})", names.replacen("c0", &first, 1));
        }
        let keys = self.one_in(4).then(|| self.random.usize(..3));
        let select = self.select(types, keys);
        match self.random.u8(..12) {
            0 => select.replacen("SELECT", "SELECT DISTINCT", 1),
            1 | 2 => {
                let pages = [
                    "LIMIT #",
                    "LIMIT # OFFSET 1",
                    "LIMIT `0:#`",
                    "OFFSET #",
                    "FETCH FIRST # ROWS WITH TIES",
                ];
                format!("{select} {} {}", self.order(1..=types.len()), self.fill(&pages, Int, 0))
            }
            3 => {
                let select = select.replacen("SELECT", "SELECT DISTINCT ON (1)", 1);
                format!("{select} ORDER BY {}", (1..=types.len()).join(", "))
            }
            _ => select,
        }
    }

    /// An entry of FROM, which sees the enclosing queries but not the one at hand.
    fn relation(&mut self, alias: &str) -> (String, Vec<Value>) {
        let own = self.levels.pop();
        let named = self.random.choice(&self.named).cloned().filter(|_| !self.one_in(3));
        let relation = if let Some((name, types)) = named {
            (format!("{name} {alias}"), columns(alias, types.into_iter().map(Some)))
        } else if self.spends(6) {
            self.derived(alias)
        } else if self.one_in(16) {
            let rows = self.fill(&["({i}, {s}), ({i}, {s})", "({i}, {s})"], Int, 0);
            (format!("(VALUES {rows}) {alias} (c0, c1)"), columns(alias, [Some(Int), Some(Text)]))
        } else {
            let table = self.random.choice(&self.tables).unwrap();
            (format!("{} {alias}", table.name), table_columns(alias, table))
        };
        self.levels.extend(own);
        relation
    }

    fn derived(&mut self, alias: &str) -> (String, Vec<Value>) {
        let types = [vec![Int], self.types(3)].concat();
        let sql = format!("({}) {alias} ({})", self.rows(&types), names(types.len()));
        (sql, columns(alias, types.into_iter().map(Some)))
    }

    /// FROM and WHERE of a new innermost query.
    fn from(&mut self) -> String {
        self.levels.push(Vec::new());
        let level = self.levels.len() - 1;
        if level > 0 && self.one_in(12) {
            return if self.one_in(2) {
                format!("WHERE {}", self.expr(Bool, 1))
            } else {
                String::new()
            };
        }
        let (mut from, values) = self.relation(&format!("a{level}"));
        self.levels[level] = values;
        for letter in ["b", "d"] {
            if self.spends(4) {
                from += &self.join(&format!("{letter}{level}"));
            }
        }
        let links = if level == 0 { 0 } else { self.pick(&[0, 1, 1, 1, 1, 2]) };
        let mut terms = (0..links).filter_map(|_| self.link()).collect_vec();
        if self.one_in(2) {
            terms.push(self.condition(2));
        }
        format!(
            "FROM {from} WHERE {}",
            if terms.is_empty() { "true".into() } else { terms.join(" AND ") }
        )
    }

    fn join(&mut self, alias: &str) -> String {
        let is_function = self.has_payloads && self.one_in(2);
        let (level, is_lateral) = (self.levels.len() - 1, is_function || self.one_in(3));
        let (relation, values) = if is_function {
            let (call, types) = self.expansion(alias);
            (call, columns(alias, types.into_iter().map(Some)))
        } else if is_lateral {
            self.derived(alias)
        } else {
            self.relation(alias)
        };
        let key = self.column_at(level, Int).map(|ours| {
            format!(
                "{ours} {} {alias}.c0",
                self.pick(&["=", "=", "=", "IS NOT DISTINCT FROM", "<"])
            )
        });
        let has_key = values.first().is_some_and(|first| first.data_type == Int);
        self.levels[level].extend(values);
        let key = key.filter(|_| has_key && !(is_lateral && self.random.bool()));
        let more = if self.one_in(3) { self.expr(Bool, 2) } else { "true".into() };
        let kind = match is_lateral {
            true => self.pick(&["JOIN LATERAL", "LEFT JOIN LATERAL"]),
            false => {
                self.pick(&["JOIN", "JOIN", "LEFT JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN"])
            }
        };
        format!(" {kind} {relation} ON {} AND {more}", key.unwrap_or("true".into()))
    }

    /// A comparison of a column of the innermost query with one of an enclosing query.
    fn link(&mut self) -> Option<String> {
        let (level, data_type) =
            (self.levels.len() - 1, self.pick(&[Int, Int, Int, Int, Text, Float, Real, Numeric]));
        let data_type = if self.has_payloads { self.any_type() } else { data_type };
        let outer = if self.one_in(4) { self.random.usize(..level) } else { level - 1 };
        let (ours, theirs) = (self.column_at(level, data_type)?, self.column_at(outer, data_type)?);
        let op = self.pick(&["=", "=", "=", "=", "=", "<", ">=", "<>", "IS NOT DISTINCT FROM"]);
        let more = if data_type == Int && self.one_in(6) { " + 1" } else { "" };
        Some(format!("{ours} {op} {theirs}{more}"))
    }

    /// A SELECT, with that many keys if it is an aggregate.
    fn select(&mut self, types: &[Type], keys: Option<usize>) -> String {
        let (from, level) = (self.from(), self.levels.len() - 1);
        let mut rest = String::new();
        if let Some(keys) = keys {
            let mut values = (0..keys).filter_map(|_| self.key()).collect_vec();
            let list = values.iter().map(|key| &key.sql).join(", ");
            let groupings =
                ["{}", "{}", "{}", "ROLLUP ({})", "CUBE ({})", "GROUPING SETS ({}, ())"];
            // PostgreSQL 15 does not always make a key NULL in other sets if it has a subquery.
            let groupings = if list.contains("SELECT") { &groupings[..1] } else { &groupings };
            let list = if list.is_empty() {
                "()".into()
            } else {
                self.pick(groupings).replace("{}", &list)
            };
            values.extend([types, &[Int]].concat().into_iter().filter_map(|it| self.aggregate(it)));
            self.levels[level] = values;
            rest = format!("GROUP BY {list}");
            if self.one_in(4) {
                rest += &format!(" HAVING {}", self.condition(1));
            }
        }
        let item = |&data_type: &Type| {
            let depth = self.pick(&[0, 1, 1, 2]);
            let is_subquery = data_type != Bool && self.spends(if level == 0 { 2 } else { 6 });
            let value =
                if is_subquery { self.scalar(data_type) } else { self.expr(data_type, depth) };
            format!("{value} AS {}", self.pick(&["c0", "c0", "c1"]))
        };
        let items = types.iter().map(item).join(", ");
        self.levels.pop();
        format!("SELECT {items} {from} {rest}")
    }

    /// A value that reads a column of the innermost query.
    fn own(&mut self, data_type: Type) -> Option<String> {
        let column = self.column_at(self.levels.len() - 1, data_type)?;
        Some(match self.random.u8(..6) {
            0 => format!("coalesce({column}, {})", self.expr(data_type, 1)),
            1 => format!("CASE WHEN {} THEN {column} END", self.expr(Bool, 1)),
            _ => column,
        })
    }

    fn key(&mut self) -> Option<Value> {
        let data_type = self.any_type();
        let sql = self.own(data_type)?;
        Some(Value { is_local: sql.contains(' '), sql, data_type })
    }

    /// The functions of `{}` that give a type, for groups and for windows.
    pub fn aggregates(&self, data_type: Type) -> &'static [&'static str] {
        match data_type {
            Int => &["count({})[]", "count({})[]", "(sum({})[])::bigint", "min({})[]", "max({})[]"],
            Numeric => &["sum({})[]", "min({})[]", "round(avg({})[], 2)"],
            Float | Real if !self.is_extreme => &["sum({})[]", "min({})[]", "max({})[]"],
            Bool => &["bool_and({})[]", "bool_or({})[]"],
            Uuid => &["(min({}::text)[])::uuid"],
            Jsonb => &["(max({}::text)[])::jsonb"],
            Figures => &["to_jsonb(count({})[])"],
            _ => &["min({})[]", "max({})[]"],
        }
    }

    fn aggregate(&mut self, data_type: Type) -> Option<Value> {
        if data_type == Int && self.one_in(4) {
            return Some(Value { sql: "count(*)".into(), data_type, is_local: true });
        }
        let gathering = (self.has_payloads && self.one_in(2)).then(|| self.gathering(data_type));
        let argument = self.own(gathering.map_or(data_type, |it| it.1))?;
        let call = match data_type {
            _ if let Some((call, _)) = gathering => call.into(),
            Text if self.one_in(3) => "string_agg({}, ',' ORDER BY {})[]".into(),
            Int | Text if self.one_in(8) => "mode() WITHIN GROUP (ORDER BY {})[]".into(),
            _ if self.one_in(6) => {
                self.pick(self.aggregates(data_type)).replace("{}", "DISTINCT {}")
            }
            _ => self.pick(self.aggregates(data_type)).to_string(),
        };
        let filter = if self.one_in(5) {
            format!(" FILTER (WHERE {})", self.expr(Bool, 1))
        } else {
            String::new()
        };
        Some(Value {
            sql: call.split("[]").map(|part| part.replace("{}", &argument)).join(&filter),
            data_type,
            is_local: false,
        })
    }
}
