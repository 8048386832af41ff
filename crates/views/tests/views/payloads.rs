//! What the generator adds for JSON, arrays, uuids and calendars.
//!
//! Relations keep their six columns. So a step packs some into a value of such a type, sends that
//! through an operator that keeps state, and unpacks it.

use super::Generator;

/// Each further type of column, and its values.
const TYPES: [(&str, &[&str]); 9] = [
    (
        "uuid",
        &[
            "00000000-0000-0000-0000-000000000001",
            "7FFFFFFFFFFFFFFFFFFFFFFFFFFFFFFF",
            "{80000000-0000-0000-0000-000000000000}",
        ],
    ),
    ("jsonb", &DOCUMENTS),
    ("json", &DOCUMENTS),
    ("int[]", &["{}", "{1}", "{1,2}", "{2,1,2}", "{NULL}", "{3,NULL,0}", "{-1,4}"]),
    ("text[]", &["{}", "{a}", "{a,b}", r#"{"",é}"#, r#"{NULL,"NULL"}"#, r#"{"a,\"b\\",ab}"#]),
    ("numeric[]", &["{}", "{1.5}", "{1.50}", "{0,2.66}", "{0.0,2.660}", "{-10,NULL}"]),
    ("time(2)", &["00:00", "02:30", "12:00:00.005", "12:00:00.01", "23:59:59.999"]),
    (
        "timestamp(0)",
        &["2024-03-31 02:29:59.5", "2024-10-27 02:30", "1999-12-31 23:59:58.5", "2024-01-31"],
    ),
    (
        "timestamp(1) with time zone",
        &["infinity", "-infinity", "2024-03-31 00:59:59.96Z", "2024-11-03 05:30:00.25Z"],
    ),
];

const DOCUMENTS: [&str; 14] = [
    r#"{"a": 1, "b": "a"}"#,
    r#"{"b":"a","a":0,"a":1}"#,
    r#"{"a": 2, "ab": [1, "a", null], "": {"a": true}}"#,
    r#"{"a": null, "b": {"a": [0, {"b": null}]}}"#,
    r#"{"é": "\u00e9\n\"", "ab": [2, 2]}"#,
    "{}",
    "[]",
    "[1, 2]",
    r#" ["a", ["ab"], {"a": 1}] "#,
    r#""a""#,
    "1",
    "-25e-1",
    "false",
    "null",
];

pub fn values(data_type: &str) -> &'static [&'static str] {
    TYPES.iter().find(|it| it.0 == data_type).map_or(&[], |it| it.1)
}

/// How each of a relation's columns is read from a table's column `{}` of some type.
pub fn readings(column: char) -> &'static [(&'static str, &'static str)] {
    match column {
        'q' => &[
            ("jsonb", "coalesce(({} ->> 'a')::int, length(jsonb_typeof({})) - 4)"),
            ("json", "length(concat({} ->> 'ab', {} -> 0)) % 5"),
            ("int[]", "({} || 2)[1]"),
            ("time(2)", "extract(hour FROM {})::int % 5"),
            ("timestamp(0)", "extract(hour FROM {}::timestamptz)::int % 5"),
            ("timestamp(1) with time zone", "isfinite({})::int + ({} > '2024-06-01')::int"),
        ],
        's' => &[
            ("uuid", "left({}::text, 1)"),
            ("jsonb", "{} ->> 'b'"),
            ("text[]", "({} || '{a,ab}')[2]"),
        ],
        'd' => &[("numeric[]", "{}[1]::numeric(8,2)")],
        _ => &[],
    }
}

/// Each makes a value `k` of a row, and reads an integer from it.
const PACKINGS: [(&str, &str); 11] = [
    ("jsonb_build_object('q', q, 's', s)", "(k ->> 'q')::int"),
    ("jsonb_build_array(s, round(q, p::int % 3))", "(k ->> -1)::numeric::int"),
    ("to_jsonb(ARRAY[p, q]) - 0", "(k ->> 0)::int"),
    ("array_remove(ARRAY[p, q]::int[], #)", "k[1]"),
    ("ARRAY[round(q, p::int % 3)]", "k[1]::int"),
    ("string_to_array(s, NULL) || q::text", "cardinality(k)"),
    ("md5(q::text)::uuid", "ascii(k::text) % 5"),
    ("(r + q * interval '0.# s')::time(0)", "extract(second FROM k)::int % 5"),
    ("(r AT TIME ZONE {z})::timestamp(#)", "extract(hour FROM k)::int % 5"),
    ("to_date('2024 ' || abs(q) % 12 + 1, 'YYYY MM')", "extract(dow FROM k)::int"),
    ("CASE q WHEN # THEN 'infinity' WHEN # THEN '-infinity' ELSE r END", "isfinite(k)::int"),
];

/// Each has the columns of `packed`, and compares, sorts or keeps its `k`.
const OPERATORS: [&str; 9] = [
    "SELECT k, count(*)::int % 5, max(r), min(s), max(d), min(f) FROM packed GROUP BY k",
    "SELECT DISTINCT ON (k) * FROM packed ORDER BY k, p, r, s, d, f",
    "SELECT * FROM packed ORDER BY k DESC, p, r, s, d, f LIMIT # + 3",
    "SELECT b.k, a.p, a.r, a.s, a.d, a.f FROM packed a LEFT JOIN (SELECT DISTINCT k FROM packed WHERE p ~ #) b USING (k)",
    "SELECT * FROM packed WHERE k IN (SELECT k FROM packed WHERE p ~ #)",
    "SELECT * FROM packed EXCEPT SELECT k, #, r, s, d, f FROM packed",
    "SELECT lag(k, #, k) OVER (PARTITION BY p ORDER BY r, s, d, f, k), p, r, s, d, f FROM packed",
    "SELECT k, (rank() OVER (ORDER BY k GROUPS CURRENT ROW))::int % 5, r, s, d, f FROM packed",
    "SELECT k, lead(p, #, length(s)) OVER (PARTITION BY k ORDER BY p, r, s, d, f), r, s, d, f FROM packed",
];

/// Each gathers the rows of `w`, or makes several of one.
const STEPS: [&str; 9] = [
    "p, (array_agg(q ORDER BY r, q))[#], max(r), min(s), max(d), min(f) FROM {w} GROUP BY p",
    "cardinality(array_agg(DISTINCT p)), q, max(r), jsonb_agg(s ORDER BY d DESC, s) ->> 1, max(d), min(f) FROM {w} GROUP BY q",
    "p, (jsonb_object_agg(s, q ORDER BY q) FILTER (WHERE s > '') ->> 'a')::int, max(r), min(s), max(d), min(f) FROM {w} GROUP BY p",
    "n::int, e, r, s, d, f FROM {w}, unnest(array_remove(ARRAY[p, q]::int[], #)) WITH ORDINALITY u (e, n)",
    "p, q, r, e, d, f FROM {w} LEFT JOIN unnest(string_to_array(s, NULL)) e ON e ~ 'a'",
    "p, value::int, r, key, d, f FROM {w}, jsonb_each_text(jsonb_strip_nulls(jsonb_build_object('a', p, 'ab', q)))",
    "p, q, r, json_array_elements_text(json_build_array(s, p)), d, f FROM {w}",
    "p, q, g, s, d, f FROM {w}, generate_series(r - q % 3 * interval '1 day', r, '1 day') g",
    "p, q, g, s, d, f FROM {w}, generate_series(date_trunc('day', r, {z}), r - interval '40 days', '-1 month') g",
];

const ZONE: &str = "(ARRAY['Europe/Oslo', 'America/New_York', 'Asia/Kathmandu'])[p % 4 + 1]";

impl Generator {
    /// Its tables and views also have JSON, arrays, uuids and more kinds of times.
    pub fn with_payloads(mut self, has_payloads: bool) -> Self {
        for table in self.tables.iter_mut().filter(|_| has_payloads) {
            let types = TYPES.iter().filter(|_| self.random.u8(..4) > 0);
            table.columns.extend(types.map(|it| (it.0, true)));
        }
        Self { has_payloads, ..self }
    }

    /// A query over `SELECT rows`.
    pub(super) fn through_payloads(&mut self, rows: &str) -> String {
        let query = if self.random.bool() {
            format!("SELECT {}", self.fill(&STEPS, &[]))
        } else {
            let (pack, unpack) = self.random.choice(PACKINGS).unwrap();
            let (pack, operator) = (self.fill(&[pack], &[]), self.fill(&OPERATORS, &[]));
            format!(
                "WITH packed AS (SELECT {pack} AS k, p, r, s, d, f FROM {{w}}) \
                 SELECT p, {unpack}, r, s, d, f FROM ({operator}) u (k, p, r, s, d, f)"
            )
        };
        let query = query.replace("{z}", ZONE).replace("{w}", &format!("(SELECT {rows}) w"));
        format!("SELECT * FROM ({query}) v ({})", super::COLUMNS)
    }
}
