//! Random schemas, rows and views, as SQL. The tests of a real cluster use this file too.
//!
//! Every generated relation has the columns `p` and `q` (integers), `r timestamptz`, `s text`,
//! `d numeric` and `f float8`, so any operator fits on any other. No query can fail, every order is
//! total, and floats stay multiples of a quarter, so that their sums are exact in any engine.

#[path = "payloads.rs"]
pub mod payloads;

use fastrand::Rng;

const COLUMNS: &str = "p, q, r, s, d, f";
const INTEGERS: [&str; 3] = ["int", "smallint", "bigint"];
const OTHER_TYPES: [&str; 8] =
    ["timestamptz", "text", "numeric(8,2)", "float8", "boolean", "date", "numeric(4,1)", "real"];
/// The hours in which Oslo and New York change their clocks, in seconds since 1970.
const CLOCK_CHANGES: [i64; 4] = [1_711_846_800, 1_729_990_800, 1_710_054_000, 1_730_613_600];

#[derive(Clone)]
pub struct Table {
    pub name: String,
    /// Each column's type, and whether it may be NULL. They are named `c0`, `c1` and so on.
    pub columns: Vec<(&'static str, bool)>,
    /// How many of the first columns are its primary key. A stream has none.
    pub keys: usize,
    pub shard_by: Option<usize>,
}

impl Table {
    fn new(random: &mut Rng, number: usize) -> Self {
        let keys = [0, 1, random.usize(..3)][number.min(2)];
        let mut types =
            vec![INTEGERS[random.usize(..3)], INTEGERS[random.usize(..3)], "timestamptz"];
        let all = [&INTEGERS[..], &OTHER_TYPES, &OTHER_TYPES[1..4]].concat();
        types.extend((0..random.usize(2..8)).map(|_| all[random.usize(..all.len())]));
        random.shuffle(&mut types[1..]);
        let can_place =
            |column: usize| INTEGERS.contains(&types[column]) || types[column] == "text";
        let keys = (0..keys).take_while(|&column| can_place(column)).count();
        let shard_by = Some(random.usize(..types.len())).filter(|&c| keys == 0 && can_place(c));
        let columns = types.iter().zip(0..).map(|(&it, at)| (it, at >= keys && random.u8(..4) > 0));
        Self { name: format!("t_{number}"), columns: columns.collect(), keys, shard_by }
    }

    /// The list of columns for CREATE TABLE.
    pub fn definition(&self) -> String {
        let column = |(at, (data_type, is_nullable)): (usize, &(&str, bool))| {
            format!("c{at} {data_type}{}", if *is_nullable { "" } else { " NOT NULL" })
        };
        let mut parts: Vec<_> = self.columns.iter().enumerate().map(column).collect();
        parts.extend((self.keys > 0).then(|| format!("PRIMARY KEY ({})", self.names(..self.keys))));
        parts.join(", ")
    }

    pub fn names(&self, columns: std::ops::RangeTo<usize>) -> String {
        (0..columns.end).map(|at| format!("c{at}")).collect::<Vec<_>>().join(", ")
    }

    /// A value as text. Columns take few values, so that keys meet, rows tie and groups empty.
    pub fn value(&self, column: usize, random: &mut Rng, now_micros: i64) -> Option<String> {
        let (data_type, is_nullable) = self.columns[column];
        if is_nullable && random.u8(..7) == 0 {
            return None;
        }
        Some(match data_type {
            "boolean" => random.bool().to_string(),
            "float8" | "real" => (f64::from(random.i32(-6..10)) / 2.0).to_string(),
            "numeric(8,2)" => format!("{:.2}", f64::from(random.i32(-3..9)) * 1.33),
            "numeric(4,1)" => format!("{:.1}", f64::from(random.i32(-3..9)) * 0.5),
            "text" => ["", "a", "ab", "é"][random.usize(..4)].into(),
            "date" => format!("2024-03-{}", random.u8(28..=31)),
            "timestamptz" => {
                let micros = match random.usize(..4 * CLOCK_CHANGES.len()) {
                    at @ ..4 => (CLOCK_CHANGES[at] + random.i64(-3..3) * 1800) * 1_000_000,
                    _ => now_micros + random.i64(-9..5) * 10_000_000,
                };
                chrono::DateTime::from_timestamp_micros(micros)?.to_rfc3339()
            }
            _ if let Some(value) = random.choice(payloads::values(data_type)) => value.to_string(),
            _ => random.i32(0..if self.keys == 1 && column == 0 { 14 } else { 5 }).to_string(),
        })
    }
}

pub struct Generator {
    random: Rng,
    aliases: usize,
    pub tables: Vec<Table>,
    /// Earlier views that are small enough to be read.
    pub views: Vec<String>,
    /// DataFusion cannot run most correlated subqueries, and gets some constant columns wrong.
    has_postgres: bool,
    has_payloads: bool,
}

impl Generator {
    /// It has a stream, a keyed table, and a few more of either kind.
    pub fn new(mut random: Rng, has_postgres: bool) -> Self {
        let tables =
            (0..random.usize(2..5)).map(|number| Table::new(&mut random, number)).collect();
        Self { random, aliases: 0, tables, views: Vec::new(), has_postgres, has_payloads: false }
    }

    /// The query of the next view.
    pub fn view(&mut self, number: usize) -> String {
        self.query(1 + number as u8 % 3)
    }

    /// The time zone of the session that creates the next view.
    pub fn zone(&mut self) -> String {
        self.pick(&["UTC", "UTC", "UTC", "Europe/Oslo", "America/New_York", "Asia/Kathmandu"])
    }

    /// Lets later views read one that was created.
    pub fn created(&mut self, name: &str, query: &str) {
        self.views.extend((!query.contains("JOIN")).then(|| name.into()));
    }

    fn pick(&mut self, choices: &[&str]) -> String {
        choices[self.random.usize(..choices.len())].into()
    }

    /// Fills a template: each `#` is a small number, each `~` a comparison, each `@` one of `names`.
    fn fill(&mut self, templates: &[&str], names: &[&str]) -> String {
        let template = self.pick(templates);
        let parts = template.chars().map(|letter| match letter {
            '#' => self.random.u8(1..4).to_string(),
            '~' => self.pick(&["=", "<>", "<>", "<", "<=", "<=", ">", ">=", ">="]),
            '@' => self.pick(names),
            letter => letter.into(),
        });
        parts.collect()
    }

    /// A constant if the judge allows it, and else one of `templates`.
    fn constant_or(&mut self, constant: &str, templates: &[&str], names: &[&str]) -> String {
        let is_constant = self.has_postgres && self.random.usize(..=templates.len()) == 0;
        if is_constant { self.fill(&[constant], names) } else { self.fill(templates, names) }
    }

    fn number(&mut self, names: &[&str]) -> String {
        let rare = [
            "@.p + @.q",
            "@.p % 2",
            "coalesce(@.q, #)",
            "CASE WHEN @.p ~ # THEN @.q END",
            "@.d::int % 5",
            "extract(hour FROM @.r)::int % 5",
            "extract(hour FROM @.r AT TIME ZONE 'Europe/Oslo')::int % 5",
        ];
        if self.random.u8(..4) == 0 {
            self.constant_or("#", &rare, names)
        } else {
            self.fill(&["@.p", "@.q"], names)
        }
    }

    fn time(&mut self, names: &[&str]) -> String {
        let times = [
            "@.r",
            "@.r",
            "date_trunc('minute', @.r)",
            "date_trunc('minute', @.r)",
            "date_trunc('hour', @.r)",
            "date_trunc('day', @.r)",
            "@.r::date::timestamptz",
            "(@.r + interval '1 day' - interval '24 hours')",
            "date_bin('150 seconds', @.r, timestamptz '2000-01-01 00:00:07+00')",
            "date_trunc('day', @.r, 'Europe/Oslo')",
            "((@.r AT TIME ZONE 'America/New_York' + interval '1 hour') AT TIME ZONE 'America/New_York')",
        ];
        self.fill(&times, names)
    }

    fn decimal(&mut self, names: &[&str]) -> String {
        let rare = ["@.d / 3", "@.d * 1.05", "@.d - @.p", "round(@.d, 1)"];
        match self.random.u8(..4) {
            0 => format!("({})::numeric(14,2)", self.fill(&rare, names)),
            _ => self.fill(&["@.d"], names),
        }
    }

    fn float(&mut self, names: &[&str]) -> String {
        self.fill(&["@.f", "@.f", "@.f", "@.f + @.q", "abs(@.f - #)"], names)
    }

    fn condition(&mut self, names: &[&str]) -> String {
        let terms = [
            "@.p ~ #",
            "@.q ~ #",
            "@.p ~ @.q",
            "@.q ~ @.q",
            "@.s ~ 'a'",
            "@.q IS NULL",
            "@.p IS NOT NULL",
            "@.d ~ @.q",
            "@.f ~ #",
            "(@.p, @.s) ~ (#, 'a')",
        ];
        let (first, second) = (self.fill(&terms, names), self.fill(&terms, names));
        // Some terms hold for no row, and a query has several conditions.
        match self.random.u8(..9) {
            0..4 => format!("({first} OR {second})"),
            4 => format!("{first} AND {second}"),
            _ => first,
        }
    }

    fn columns(&mut self, names: &[&str]) -> String {
        let (p, q, r) = (self.number(names), self.number(names), self.time(names));
        let (s, d, f) = (self.pick(names), self.decimal(names), self.float(names));
        format!("{p} AS p, {q} AS q, {r} AS r, {s}.s, {d} AS d, {f} AS f")
    }

    /// A relation in FROM, and its name.
    fn input(&mut self, depth: u8) -> (String, String) {
        self.aliases += 1;
        let name = format!("t{}", self.aliases);
        let depth = self.random.u8(..depth.max(1));
        (format!("({}) {name}", self.query(depth)), name)
    }

    /// FROM and WHERE, and the names in them.
    fn from(&mut self, depth: u8) -> (String, Vec<String>) {
        let (mut from, name) = self.input(depth);
        let mut names = vec![name];
        for _ in 0..[0, 0, 1, 1, 1, 2][self.random.usize(..6)] {
            let earlier = self.random.choice(&names).unwrap().clone();
            let (join, name) = self.join(depth, &earlier);
            from += &join;
            names.push(name);
        }
        let visible: Vec<&str> = names.iter().map(String::as_str).collect();
        let mut terms = vec!["true".to_string()];
        if self.random.u8(..3) == 0 {
            terms.push(self.condition(&visible));
        }
        if self.random.u8(..7) == 0 {
            let bound = self.fill(
                &[
                    "~ now() - interval '#0 seconds'",
                    "> now() - interval '# minutes'",
                    "> now() - interval '# days'",
                    "~ now() - interval '1 day' + interval '23:5#'",
                ],
                &[],
            );
            terms.push(format!("{} {bound}", self.time(&visible)));
        }
        if self.has_postgres && self.random.u8(..3) == 0 {
            terms.push(self.subquery(depth, &visible));
        }
        (format!("FROM {from} WHERE {}", terms.join(" AND ")), names)
    }

    /// One more input of FROM, and its name.
    fn join(&mut self, depth: u8, earlier: &str) -> (String, String) {
        let (input, name) = self.input(depth - 1);
        if self.has_postgres && self.random.u8(..8) == 0 {
            let (kind, link) = (self.pick(&["JOIN", "LEFT JOIN"]), self.link(&name, earlier));
            let (columns, order) = (self.columns(&[&name, &name, earlier]), self.order());
            let rows = format!("SELECT * FROM (SELECT {columns} FROM {input} WHERE {link}) w");
            return (
                format!(" {kind} LATERAL ({rows} ORDER BY {order} LIMIT 2) {name} ON true"),
                name,
            );
        }
        let kind = self.pick(&["JOIN", "JOIN", "JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN"]);
        let key = self.fill(&["@.p", "@.p", "@.q", "@.q + 1", "coalesce(@.p, #)"], &[earlier]);
        let more = match self.random.u8(..12) {
            ..4 => self.condition(&[earlier, &name]),
            4 if self.has_postgres => {
                let side = self.pick(&[earlier, &name]);
                self.subquery(1, &[&side])
            }
            _ => "true".into(),
        };
        (format!(" {kind} {input} ON {key} = {name}.p AND {more}"), name)
    }

    /// What ties a subquery's rows to an outer row.
    fn link(&mut self, theirs: &str, ours: &str) -> String {
        match self.random.u8(..4) {
            0 => self.condition(&[theirs, ours]),
            1 => format!("{theirs}.p = {ours}.q AND {}", self.condition(&[theirs, ours])),
            _ => format!("{theirs}.p = {ours}.p"),
        }
    }

    fn subquery(&mut self, depth: u8, outer: &[&str]) -> String {
        let (input, name) = self.input(depth - 1);
        let (ours, theirs) = (self.pick(outer), name.as_str());
        let mut link = self.link(theirs, &ours);
        if self.random.u8(..8) == 0 {
            link += &format!(" AND {}", self.subquery(1, &[theirs, &ours]));
        }
        let (rows, value) = (format!("FROM {input} WHERE {link}"), self.number(outer));
        let test = match self.random.u8(..10) {
            0 => format!("EXISTS (SELECT 1 {rows})"),
            1 => format!("EXISTS (SELECT 1 {rows} GROUP BY {name}.q HAVING count(*) > 1)"),
            2 => format!("{value} IN (SELECT {name}.q {rows})"),
            3 => format!("{value} IN (SELECT {name}.q {rows} ORDER BY 1 LIMIT 2)"),
            4 => format!("{value} IN (SELECT count(*) {rows} UNION ALL SELECT {ours}.q)"),
            5 => format!("{value} <= (SELECT {name}.q {rows} ORDER BY 1 DESC LIMIT 1)"),
            6 => {
                format!("{value} {} (SELECT {name}.q {rows})", self.fill(&["~ ANY", "~ ALL"], &[]))
            }
            7 => format!("({value}, {ours}.s) IN (SELECT {name}.q, {name}.s {rows})"),
            8 => format!("{value} > (SELECT sum({name}.q - {ours}.q) {rows})"),
            _ => format!("{value} > (SELECT {} {rows})", self.call(&[theirs])),
        };
        let forms = ["{}", "{}", "NOT ({})", "({}) IS NOT FALSE", "(({}) OR @.p ~ #)"];
        self.fill(&forms, outer).replace("{}", &test)
    }

    /// One of `calls` of the argument `{}`, in which `[]` is where a FILTER may go.
    fn filtered(&mut self, calls: &[&str], argument: &str, names: &[&str]) -> String {
        let filter = format!("FILTER (WHERE {})", self.condition(names));
        let filter = if self.random.u8(..4) == 0 { &filter } else { "" };
        self.fill(calls, names).replace("{}", argument).replace("[]", filter)
    }

    fn call(&mut self, names: &[&str]) -> String {
        let argument = self.number(names);
        let calls = [
            "count(*) []",
            "count({}) []",
            "sum({}) []",
            "min({}) []",
            "max({}) []",
            "count(DISTINCT {}) []",
            "sum(DISTINCT {}) []",
            "(bool_or({} ~ #) [])::int",
            "mode() WITHIN GROUP (ORDER BY {}) []",
        ];
        format!("({} % 5)::int", self.filtered(&calls, &argument, names))
    }

    /// The aggregates for the columns `d` and `f`.
    fn measures(&mut self, names: &[&str]) -> [String; 2] {
        let decimals = [
            "sum({}) []",
            "avg({}) []",
            "max({}) []",
            "percentile_disc(0.#) WITHIN GROUP (ORDER BY {} DESC) []",
        ];
        // The odd addend keeps a result that is only nearly the same from a quarter's edge.
        let floats = [
            "sum({}) []",
            "min({}) []",
            "floor(avg({}) [] * 4 + 0.00137) / 4",
            "floor(avg({}) [] * 4 + 0.00137) / 4",
            "floor(stddev_samp({}) [] * 4 + 0.00137) / 4",
            "floor(covar_pop({}, @.p) [] * 4 + 0.00137) / 4",
            "floor(percentile_cont(0.#) WITHIN GROUP (ORDER BY {}) [] * 4 + 0.00137) / 4",
        ];
        let (d, f) = (self.decimal(names), self.float(names));
        let d = format!("({} % 1000)::numeric(14,2)", self.filtered(&decimals, &d, names));
        [d, self.filtered(&floats, &f, names)]
    }

    fn aggregate(&mut self, from: &str, names: &[&str]) -> String {
        let mut keys = Vec::new();
        let mut key_or = |generator: &mut Self, key: String, call: String| {
            let is_key = generator.random.bool() && key.contains('.');
            keys.extend(is_key.then(|| key.clone()));
            if is_key { key } else { call }
        };
        let (p, p_call, q) = (self.number(names), self.call(names), self.call(names));
        let (r, r_call) =
            (self.time(names), self.constant_or("NULL::timestamptz", &["max(@.r)"], names));
        let texts = ["min(@.s)", "min(@.s)", "left(string_agg({}, '' ORDER BY {} DESC), 2)"];
        let s = self.fill(&["@.s"], names);
        let s_call = self.constant_or("'a'::text", &texts, names).replace("{}", &s);
        let (p, r, s) = (key_or(self, p, p_call), key_or(self, r, r_call), key_or(self, s, s_call));
        let groupings = ["{}", "{}", "{}", "{}", "ROLLUP ({})", "GROUPING SETS ({}, ())"];
        let group_by = match keys.is_empty() {
            true => String::new(),
            false => format!("GROUP BY {}", self.pick(&groupings).replace("{}", &keys.join(", "))),
        };
        let (having, [d, f]) =
            (self.fill(&["", "", "", "HAVING count(*) ~ #"], &[]), self.measures(names));
        let columns = format!("{p} AS p, {q} AS q, {r} AS r, {s} AS s, {d} AS d, {f} AS f");
        format!("SELECT {columns} {from} {group_by} {having}")
    }

    fn table(&mut self) -> String {
        if self.random.u8(..8) == 0 && !self.views.is_empty() {
            return format!("SELECT * FROM {}", self.random.choice(&self.views).unwrap());
        }
        let table = self.random.choice(&self.tables).unwrap().clone();
        // A column of one of these types, in its form, or else a form of the first column.
        let mut column = |name, forms: &[(&str, &str)], otherwise: &str| {
            let columns = table.columns.iter().enumerate().filter_map(|(at, (data_type, _))| {
                let fits = |name| *data_type == name || data_type.split('(').next() == Some(name);
                let form = forms.iter().chain(payloads::readings(name)).find(|it| fits(it.0))?.1;
                Some(form.replace("{}", &format!("c{at}")))
            });
            self.random.choice(columns.collect::<Vec<_>>()).unwrap_or(otherwise.into())
        };
        let integers =
            [("int", "{}"), ("smallint", "{}"), ("bigint", "{}"), ("boolean", "{}::int")];
        let (p, q) = (column('p', &integers[..3], ""), column('q', &integers, ""));
        let r = column('r', &[("timestamptz", "{}"), ("date", "{}::timestamptz")], "");
        let s = column('s', &[("text", "{}")], "c0::text");
        let d = column('d', &[("numeric", "{}")], "c0 * 0.75");
        let f = column('f', &[("float8", "{}"), ("real", "{}::float8")], "c0::float8 / 2");
        let filter = self.fill(&["WHERE c0 < 3", "WHERE c0 > 1"], &[]);
        let filter = if table.keys == 0 { &filter } else { "" };
        format!(
            "SELECT {p} AS p, {q} AS q, {r} AS r, {s} AS s, {d} AS d, {f} AS f FROM {} {filter}",
            table.name
        )
    }

    fn order(&mut self) -> String {
        self.pick(&[
            "q, r DESC, s, p, d, f",
            "r DESC NULLS LAST, f, s, q DESC, p, d",
            "s NULLS FIRST, q, r, p, f, d",
            "d DESC, f DESC, p, q, r, s",
        ])
    }

    /// `q` becomes a window function over these rows.
    fn window(&mut self, rows: &str) -> String {
        let calls = [
            "rank() OVER ({p} ORDER BY r)",
            "dense_rank() OVER ({p} ORDER BY s DESC)",
            "sum(q) OVER ({p} ORDER BY r)",
            "count(*) OVER ({p})",
            "max(q) OVER ({p} ORDER BY r RANGE interval '#0 seconds' PRECEDING)",
            "min(q) OVER ({p} ORDER BY d GROUPS BETWEEN 1 PRECEDING AND # FOLLOWING)",
            "sum(f) OVER ({p} ORDER BY {o} ROWS # PRECEDING)",
            "lag(q, #) OVER ({p} ORDER BY {o})",
            "first_value(q) OVER ({p} ORDER BY {o})",
        ];
        let (call, order) = (self.fill(&calls, &[]), self.order());
        let call = call.replace("{p}", &self.pick(&["PARTITION BY p", "PARTITION BY s", ""]));
        format!(
            "SELECT p, ({})::int % 7 AS q, r, s, d, f FROM (SELECT {rows}) w",
            call.replace("{o}", &order)
        )
    }

    fn query(&mut self, depth: u8) -> String {
        if depth == 0 {
            return self.table();
        }
        let (from, names) = self.from(depth);
        let names: Vec<&str> = names.iter().map(String::as_str).collect();
        let rows = format!("{} {from}", self.columns(&names));
        if self.has_payloads && self.random.bool() {
            return self.through_payloads(&rows);
        }
        let (order, count) = (self.order(), self.random.u8(1..4));
        match self.random.u8(..16) {
            0 => format!("SELECT DISTINCT {rows}"),
            1 => format!("SELECT {rows} ORDER BY {order} LIMIT {} OFFSET {}", 3 * count, count - 1),
            2 => format!("SELECT DISTINCT ON (p) * FROM (SELECT {rows}) w ORDER BY p, {order}"),
            3 => format!(
                "SELECT {COLUMNS} FROM (SELECT *, row_number() OVER (PARTITION BY p ORDER BY {order}) AS n \
                 FROM (SELECT {rows}) w) v WHERE n <= {count}"
            ),
            4 => self.window(&rows),
            5 | 6 => {
                let op = self.pick(&[
                    "UNION ALL",
                    "UNION ALL",
                    "UNION",
                    "EXCEPT",
                    "EXCEPT ALL",
                    "INTERSECT",
                    "INTERSECT ALL",
                ]);
                let other = self.query(depth - 1);
                if op.starts_with("UNION") || self.random.u8(..4) == 0 {
                    return format!("(SELECT {rows}) {op} ({other})");
                }
                // Two queries that are drawn apart seldom have a row in common.
                let some =
                    format!("SELECT * FROM (SELECT {rows}) w WHERE {}", self.condition(&["w"]));
                format!("(SELECT {rows}) {op} (({other}) UNION ALL {some})")
            }
            7 | 8 => format!("SELECT {rows}"),
            9 => format!("SELECT {rows} ORDER BY 2, 4 DESC FETCH FIRST {count} ROWS WITH TIES"),
            10 => format!(
                "WITH twice AS (SELECT {rows}) SELECT * FROM twice WHERE q >= (SELECT avg(q) FROM twice)"
            ),
            _ => self.aggregate(&from, &names),
        }
    }
}

/// The seeds that `TIDEMARK_SEEDS` asks for.
pub fn seeds() -> Option<std::ops::Range<u64>> {
    let range = std::env::var("TIDEMARK_SEEDS").ok()?;
    let (start, end) = range.split_once("..").expect("a range such as 100..200");
    Some(start.parse().unwrap()..end.parse().unwrap())
}
